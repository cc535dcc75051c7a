import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import org.relaymesh.GatewayException;

/** Lets a Python test call Java: each line of input is a call, and each line of output its result. */
final class Driver {
  static final ObjectMapper JSON = new ObjectMapper();

  interface Calls {
    Object answer(String name, JsonNode call) throws Exception;
  }

  static void serve(Calls calls) throws Exception {
    PrintStream out = new PrintStream(System.out, true, UTF_8);
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      JsonNode call = JSON.readTree(line);
      var result = JSON.createObjectNode();
      try {
        result.putPOJO("value", calls.answer(call.get("call").asText(), call));
      } catch (GatewayException e) {
        result.put("error", e.getMessage());
      }
      out.println(JSON.writeValueAsString(result));
    }
    System.exit(0);
  }
}

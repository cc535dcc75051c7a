import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.relaymesh.Batch;
import org.relaymesh.Delivery;
import org.relaymesh.Gateway;
import org.relaymesh.Inbox;
import org.relaymesh.Lease;
import org.relaymesh.Outcome;
import org.relaymesh.Position;
import org.relaymesh.Receipt;

/** The client's public calls, for client_test.py. */
final class ClientCalls {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Map<String, Lease> LEASES = new HashMap<>();

  public static void main(String[] words) throws Exception {
    Driver.serve(ClientCalls::answer);
  }

  private static Object answer(String name, JsonNode call) throws Exception {
    Gateway gateway = new Gateway(List.of(call.get("urls").asText().split(",")), () -> call.get("token").asText(), HTTP,
        Duration.ofSeconds(call.path("patience").asLong(120)));
    String peer = call.get("peer").asText();
    String channel = call.path("channel").asText();
    Inbox inbox = gateway.inbox(peer, channel);
    Position at = new Position(call.path("at").path("seq").asLong(), call.path("at").path("chain").asText());
    Duration wait = Duration.ofSeconds(call.path("wait").asLong(60));
    String collector = call.path("collector").asText();
    switch (name) {
      case "send":
        List<Batch> batches = new ArrayList<>();
        for (JsonNode batch : call.get("batches")) batches.add(batch(batch));
        return gateway.outbox(peer, channel).send(batches).stream().map(ClientCalls::view).toList();
      case "withdraw":
        return view(gateway.outbox(peer, channel).withdraw(batch(call.get("batch"))));
      case "verify":
        Receipt receipt = Receipt.parse(call.get("receipt").asText());
        receipt.verify(Driver.JSON.convertValue(call.get("keys"), new TypeReference<Map<String, List<String>>>() {}));
        return receipt.properties();
      case "read":
        return inbox.read(at, wait, call.path("most").asInt(1 << 20)).stream().map(ClientCalls::view).toList();
      case "download":
        Delivery delivery = inbox.download(at, wait, Path.of(call.get("file").asText())).orElseThrow();
        return List.of(view(delivery), delivery.stopped() ? "" : inbox.receipt(delivery).toJson());
      case "lease":
        LEASES.put(collector, inbox.lease(collector, Duration.ofSeconds(call.path("seconds").asLong(60))));
        return null;
      case "start":
        return LEASES.get(collector).start(call.path("again").asBoolean());
      case "claim":
        LEASES.get(collector).claim(at);
        return null;
      case "collect":
        LEASES.get(collector).collect(at);
        return null;
      case "release":
        LEASES.remove(collector).close();
        return null;
      default:
        throw new IllegalArgumentException(name);
    }
  }

  private static Batch batch(JsonNode given) throws Exception {
    String id = given.get("id").asText();
    Batch batch = given.has("file") ? Batch.of(id, Path.of(given.get("file").asText()))
        : Batch.of(id, given.path("text").asText(id).getBytes(UTF_8));
    given.path("properties").fields().forEachRemaining(one -> batch.property(one.getKey(), one.getValue().asText()));
    if (given.has("expires")) batch.expiresAt(Instant.parse(given.get("expires").asText()));
    if (given.has("tried")) batch.triedBefore();
    if (given.has("peer_lacks_it")) batch.peerLacksIt();
    return batch;
  }

  private static Map<String, Object> view(Outcome outcome) {
    if (outcome instanceof Outcome.Stored stored) {
      return Map.of("is", "stored", "seq", stored.receipt().seq(), "receipt", stored.receipt().toJson());
    }
    if (outcome instanceof Outcome.Stopped stopped) {
      return Map.of("is", stopped.inDoubt() ? "in_doubt" : "void", "proof", stopped.proof());
    }
    return Map.of("is", ((Outcome.Refused) outcome).code());
  }

  private static Map<String, Object> view(Delivery delivery) {
    return Map.of("at", delivery.position(), "id", delivery.id(), "properties", delivery.properties(),
        "stopped", delivery.stopped(), "text", delivery.bytes() == null ? "" : new String(delivery.bytes(), UTF_8));
  }
}

package org.relaymesh;

import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A batch that has arrived. The peer chose its id and properties, so use neither as a path. If it is stopped, it has
 * no bytes: import nothing, but move to its position. {@code bytes} is null too if they went to a file.
 */
public record Delivery(Position position, String id, String sha256, Map<String, String> properties, boolean stopped,
                       byte[] bytes) {
  /** From a read's headers, of which {@code header} gives "" for one that is absent. */
  static Delivery of(long seq, UnaryOperator<String> header, byte[] bytes) throws GatewayException {
    if (!header.apply("Batch-Seq").equals(Long.toString(seq)) || !header.apply("Chain").matches("[0-9a-f]{64}")) {
      throw GatewayException.badAnswer("the answer is not batch " + seq);
    }
    return new Delivery(new Position(seq, header.apply("Chain")), Encoding.unescape(header.apply("Batch-Id")),
        header.apply("Batch-Sha256"), Encoding.readProperties(header.apply("Batch-Properties")),
        !header.apply("Batch-Outcome").isEmpty(), bytes);
  }

  Delivery checked(String actualSha256) throws GatewayException {
    if (actualSha256.equals(sha256)) return this;
    throw GatewayException.badAnswer("the bytes of batch " + position.seq() + " do not match its hash");
  }
}

package org.relaymesh;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns what a gateway says of a batch into its outcome. It believes no receipt that the peer has not signed. */
final class Verdicts {
  private final Channel channel;
  private volatile List<String> peerKeys = List.of();
  /** A signature covers many batches, and takes far longer to check than their proofs. */
  private volatile String lastChecked = "";

  Verdicts(Channel channel) {
    this.channel = channel;
  }

  /** Empty while it is not decided. {@code answer} is a receipt, or a verdict or an error that may hold one. */
  Optional<Outcome> outcome(Batch batch, int status, JsonNode answer) throws IOException, InterruptedException {
    if (status == 202 || status == 424 || Gateway.mayPass(status)) return Optional.empty();
    String code = answer.path("error").asText("http_" + status);
    String message = answer.path("message").asText("the answer is not a gateway's");
    if (code.equals("id_conflict") || code.equals("too_large")) return Optional.of(new Outcome.Refused(code, message));
    if (status != 200 && !answer.has("proof") && !answer.has("receipt")) throw new GatewayException(code, message);
    Receipt receipt = Receipt.read(batchIn(answer));
    if (!receipt.id().equals(batch.id()) || !receipt.sha256().equals(batch.sha256()) || receipt.size() != batch.size()
        || !receipt.to().equals(channel.peer()) || !receipt.channel().equals(channel.name())) {
      throw GatewayException.badAnswer("the receipt is not for the batch " + batch.id());
    }
    checkSignature(receipt);
    return Optional.of(receipt.stop().isEmpty() ? new Outcome.Stored(receipt)
        : new Outcome.Stopped(!receipt.stop().equals("void"), receipt.toJson()));
  }

  /** The receipt, the proof or the pending batch that an answer is about. */
  static JsonNode batchIn(JsonNode answer) {
    return answer.has("receipt") ? answer.get("receipt") : answer.has("outcome") ? answer.path("proof") : answer;
  }

  private void checkSignature(Receipt receipt) throws IOException, InterruptedException {
    String statement = receipt.storedStatement();
    if (statement.equals(lastChecked)) return;
    if (!receipt.isStoredBy(peerKeys) && !receipt.isStoredBy(fetchKeys(receipt.id()))) {
      throw Receipt.unsigned(channel.peer());
    }
    lastChecked = statement;
  }

  /** A token with limits cannot list the peers, and the pages of 0.6.0 have no keys. */
  private List<String> fetchKeys(String id) throws IOException, InterruptedException {
    Request lookUp = channel.request("POST", "lookups", "").fromOwnDisk().json(Map.of("ids", List.of(id)));
    JsonNode listed = channel.gateway().call(lookUp).json().path("peer_keys");
    if (listed.isMissingNode()) {
      for (JsonNode peer : channel.gateway().call(new Request("GET", "/v1/peers")).json().path("peers")) {
        if (peer.path("name").asText().equals(channel.peer())) listed = peer.path("keys");
      }
    }
    List<String> keys = new ArrayList<>();
    listed.forEach(key -> keys.add(key.asText()));
    peerKeys = keys;
    return keys;
  }
}

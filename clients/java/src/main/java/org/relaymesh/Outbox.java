package org.relaymesh;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.relaymesh.Request.Answer;

/**
 * Sends to one channel of one peer. Batches arrive in the order of a call's list, and after those of every call that
 * has returned. After an exception, some may have arrived: make the same call again, or keep them for the staff.
 */
public final class Outbox {
  private static final int MOST_PARTS = 1000;
  private static final int MOST_BODY_BYTES = (4 << 20) - 1024;
  /** Larger batches go alone, so that asking again for the receipt uploads nothing. */
  private static final int LARGEST_PART = 1 << 20;
  private static final Duration WAIT = Duration.ofSeconds(10);
  private static final long FIRST_PROXY_SECONDS = 90;
  private static final long SLOWEST_PROXY_BYTES_S = 20_000;
  private static final Set<String> WITHOUT_EFFECT =
      Set.of("infeasible", "spool_full", "catching_up", "checking_routes");
  private static final String SENT_BEFORE = "Batch-Sent-Before";
  private static final Outcome ANOTHER = new Outcome.Refused("id_conflict", "a batch with other bytes has this id");

  private final Channel channel;
  private final Gateway gateway;
  private final Verdicts verdicts;

  Outbox(Channel channel) {
    this.channel = channel;
    this.gateway = channel.gateway();
    this.verdicts = new Verdicts(channel);
  }

  public Outcome send(Batch batch) throws IOException, InterruptedException {
    return send(List.of(batch)).get(0);
  }

  /** Gives each one's outcome. One that is stopped or refused holds back no other. */
  public List<Outcome> send(List<Batch> batches) throws IOException, InterruptedException {
    Map<Batch, Outcome> outcomes = new IdentityHashMap<>();
    List<String> inDoubt = new ArrayList<>();
    for (int next = 0; next < batches.size(); ) {
      List<Batch> some = firstRequest(batches.subList(next, batches.size()));
      Sending sending = new Sending(some, outcomes);
      // None passes a batch in doubt. But the staff must hear of all that are.
      inDoubt.addAll(inDoubt.isEmpty() ? sending.finish() : sending.leaveOutDropped());
      next += some.size();
    }
    if (!inDoubt.isEmpty()) {
      throw new GatewayException(GatewayException.NEEDS_DECISION, "a fork may have dropped these, so ask "
          + channel.peer() + " whether it has them: " + String.join(" ", inDoubt), inDoubt);
    }
    return batches.stream().map(outcomes::get).toList();
  }

  /** Asks the peer to stop a batch, in a channel that allows it. If that comes too late, the batch is stored. */
  public Outcome withdraw(Batch batch) throws IOException, InterruptedException {
    // The gateway goes by the id alone.
    if (isAnother(batch, gateway.tries().untilFinal(about("GET", batch, Duration.ZERO).fromOwnDisk()))) return ANOTHER;
    return untilDecided("DELETE", batch);
  }

  /**
   * Sends nothing, and waits for the batch that has this id and these bytes, whatever its properties and expiry. After
   * an {@code id_conflict}, this tells whether the bytes have gone all the same.
   */
  public Outcome outcomeOf(Batch batch) throws IOException, InterruptedException {
    return untilDecided("GET", batch);
  }

  private Outcome untilDecided(String method, Batch batch) throws IOException, InterruptedException {
    for (Gateway.Tries tries = gateway.tries(); ; tries.pause("the peer has yet to decide", 0)) {
      Answer answer = tries.untilFinal(about(method, batch, WAIT));
      if (method.equals("GET") && isAnother(batch, answer)) return ANOTHER;
      Optional<Outcome> outcome = verdicts.outcome(batch, answer.status(), answer.json());
      if (outcome.isPresent()) return outcome.get();
    }
  }

  private static boolean isAnother(Batch batch, Answer answer) {
    return !Verdicts.batchIn(answer.json()).path("sha256").asText(batch.sha256()).equals(batch.sha256());
  }

  private Request about(String method, Batch batch, Duration wait) {
    // Proxies take a path's dots for folders.
    return channel.request(method, "outbox", "/" + Encoding.escape(batch.id()).replace(".", "%2E")).waiting(wait);
  }

  private static boolean goesAlone(Batch batch) {
    return batch.bytes() == null || batch.size() > LARGEST_PART;
  }

  private static List<Batch> firstRequest(List<Batch> batches) {
    int count = 0;
    for (long bytes = 0; count < Math.min(batches.size(), MOST_PARTS) && !goesAlone(batches.get(count)); ++count) {
      bytes += partHead(batches.get(count), new UUID(0, 0), true).length + batches.get(count).size();
      if (bytes > MOST_BODY_BYTES) break;
    }
    return batches.subList(0, Math.max(count, 1));
  }

  private static byte[] partHead(Batch batch, UUID boundary, boolean isLost) {
    StringBuilder head = new StringBuilder("\r\n--" + boundary + "\r\nBatch-Id: " + Encoding.escape(batch.id()));
    batch.headers().forEach((name, value) -> head.append("\r\n").append(name).append(": ").append(value));
    if (isLost) head.append("\r\n" + SENT_BEFORE + ": true");
    return head.append("\r\nContent-Length: ").append(batch.size()).append("\r\n\r\n").toString().getBytes(US_ASCII);
  }

  /**
   * The batches of one request, until all are decided. Each try offers all the undecided ones, in order, so a gateway
   * that has lost some with its disk gets them back in order.
   */
  private final class Sending {
    private final List<Batch> undecided;
    private final Map<Batch, Outcome> outcomes;
    private final Gateway.Tries tries = gateway.tries();
    /** By an earlier try of this call. */
    private final Set<Batch> mayBeAccepted = new HashSet<>();
    /** What the gateway had at the last look-up, by id. */
    private Map<String, JsonNode> known = Map.of();
    private long sentBytes;
    private long proxySeconds;
    /** As a gateway of 0.7.0 does. */
    private boolean refusesLostParts;

    Sending(List<Batch> batches, Map<Batch, Outcome> outcomes) {
      this.undecided = new ArrayList<>(batches);
      this.outcomes = outcomes;
    }

    /** Stops short if any are in doubt, and gives their ids. */
    List<String> finish() throws IOException, InterruptedException {
      while (!undecided.isEmpty()) {
        try {
          List<String> inDoubt = leaveOutDropped();
          if (!inDoubt.isEmpty()) return inDoubt;
        } catch (GatewayException e) {
          if (!e.code().equals("forked")) throw e;
          JsonNode fork = gateway.call(channel.request("GET", "forks", "")).json();
          known = Map.of();
          if (!fork.path("ends_if_sent_again").asBoolean()) {
            if (fork.path("forked").asBoolean() && !fork.path("ends_by_itself").asBoolean()) throw e;
            tries.pause(e.getMessage(), 0);
            continue;
          }
        }
        if (!undecided.isEmpty()) offer();
      }
      return List.of();
    }

    /**
     * The staff drop a batch after a fork because the peer has processed it, so sending it again would double it. This
     * gives the ids of those that may have been dropped.
     */
    List<String> leaveOutDropped() throws IOException, InterruptedException {
      JsonNode page = lookUp(undecided);
      known = new HashMap<>();
      page.path("batches").forEach(batch -> known.put(batch.path("id").asText(), batch));
      List<Batch> missing = undecided.stream().filter(batch -> !known.containsKey(batch.id())).toList();
      for (Batch batch : missing) {
        // The page does not say which id each hash was dropped under.
        if (listsAsDropped(page, batch) && listsAsDropped(lookUp(List.of(batch)), batch)) {
          outcomes.put(batch, new Outcome.Refused("dropped", "the staff dropped it when they resolved a fork"));
        }
      }
      undecided.removeIf(outcomes::containsKey);
      if (!page.path("unlisted_drops").asBoolean()) return List.of();
      return missing.stream().filter(batch -> !outcomes.containsKey(batch) && mayBeDropped(page, batch))
          .map(Batch::id).toList();
    }

    /** The gateway has lost its list. The peer's copy, if it has one, gives the start of each hash. */
    private boolean mayBeDropped(JsonNode page, Batch batch) {
      if (batch.past() == Batch.Past.PEER_LACKS_IT) return false;
      for (JsonNode start : page.path("perhaps_dropped")) {
        if (!start.asText().isEmpty() && batch.sha256().startsWith(start.asText())) return true;
      }
      return mayBeLost(batch);
    }

    /** Whether the gateway lacks a batch that it may once have had, and that the peer may then have read. */
    private boolean mayBeLost(Batch batch) {
      return !known.containsKey(batch.id()) && (mayBeAccepted.contains(batch) || batch.past() == Batch.Past.TRIED);
    }

    private JsonNode lookUp(List<Batch> batches) throws IOException, InterruptedException {
      Request request = channel.request("POST", "lookups", "").fromOwnDisk();
      Answer answer = tries.untilFinal(request.json(Map.of("ids", batches.stream().map(Batch::id).toList())));
      if (answer.status() != 200) throw answer.refusal();
      JsonNode page = answer.json();
      if (!page.path("batches").isArray()) throw GatewayException.badAnswer("a look-up gave no list");
      return page;
    }

    private boolean listsAsDropped(JsonNode page, Batch batch) {
      for (JsonNode hash : page.path("dropped")) {
        if (hash.asText().equals(batch.sha256())) return true;
      }
      return false;
    }

    private void offer() throws IOException, InterruptedException {
      Batch first = undecided.get(0);
      boolean isAlone = undecided.size() == 1;
      if (!isAlone && refusesLostParts && !submitLostOnes()) return;
      int lostParts = isAlone || refusesLostParts ? 0 : throughLastLost();
      Answer answer = isAlone ? offerAlone(first) : submit(multipart(lostParts));
      int status = answer.status();
      JsonNode json = answer.json();
      if (lostParts > 0 && status == 400 && json.path("message").asText().contains(SENT_BEFORE)) {
        refusesLostParts = true;
        return;
      }
      if (isAlone || status / 100 != 2) {
        noteTry(undecided, answer);
        decide(first, status, json);
      } else if (json.path("batches").size() != undecided.size()) {
        throw GatewayException.badAnswer("the answer does not have a verdict for each batch");
      } else {
        for (int i = 0; i < undecided.size(); ++i) {
          JsonNode verdict = json.get("batches").path(i);
          if (verdict.path("status").asInt() != 424 && !WITHOUT_EFFECT.contains(verdict.path("error").asText())) {
            mayBeAccepted.add(undecided.get(i));
          }
          decide(undecided.get(i), verdict.path("status").asInt(), verdict);
        }
      }
      if (undecided.removeIf(outcomes::containsKey) || json.path("sent_bytes").asLong() > sentBytes) {
        sentBytes = json.path("sent_bytes").asLong();
        tries.gotFurther();
      } else if (status / 100 != 2) {
        tries.pause(answer);
      } else {
        tries.pause(first.id() + " has no receipt yet. " + json.path("problem").asText(""), 0);
      }
    }

    /** A lost batch that expires must be in doubt, and not void. This counts the batches as far as the last such. */
    private int throughLastLost() {
      int count = undecided.size();
      while (count > 0 && !(undecided.get(count - 1).expires() && mayBeLost(undecided.get(count - 1)))) --count;
      return count;
    }

    /** Sends those singly, with no wait for receipts. False if it did not get that far. */
    private boolean submitLostOnes() throws IOException, InterruptedException {
      for (Batch batch : undecided.subList(0, throughLastLost())) {
        if (known.containsKey(batch.id())) continue;
        Answer answer = submit(put(batch, Duration.ZERO));
        noteTry(List.of(batch), answer);
        if (Gateway.mayPass(answer.status())) {
          tries.pause(answer);
          return false;
        }
        decide(batch, answer.status(), answer.json());
      }
      return true;
    }

    /** A proxy's refusal may follow the gateway's acceptance. */
    private void noteTry(List<Batch> batches, Answer answer) {
      if (!WITHOUT_EFFECT.contains(answer.code())) mayBeAccepted.addAll(batches);
    }

    private void decide(Batch batch, int status, JsonNode verdict) throws IOException, InterruptedException {
      Outcome outcome = verdicts.outcome(batch, status, verdict).orElse(null);
      if (outcome instanceof Outcome.Stored && !batch.hasItsDetailsIn(Verdicts.batchIn(verdict))) {
        throw GatewayException.badAnswer(batch.id() + " has crossed without its properties or expiry: check any proxy");
      }
      if (outcome != null) outcomes.put(batch, outcome);
    }

    /** Earlier releases ignore a header that they do not know, but refuse such a parameter. */
    private Answer submit(Request request) throws IOException, InterruptedException {
      if (undecided.stream().anyMatch(Batch::hasDetails)) request.query("details", "required");
      Answer answer = gateway.send(request);
      if (answer.status() == 400 && answer.json().path("message").asText().contains("no parameter details")) {
        throw new GatewayException(GatewayException.GATEWAY_TOO_OLD,
            "properties and expiries need a gateway of a release after 0.6.0. Upgrade it");
      }
      return answer;
    }

    private Answer offerAlone(Batch batch) throws IOException, InterruptedException {
      if (goesAlone(batch) && known.containsKey(batch.id()) && batch.hasItsDetailsIn(known.get(batch.id()))) {
        Answer answer = gateway.send(about("GET", batch, WAIT));
        String hash = Verdicts.batchIn(answer.json()).path("sha256").asText();
        if (hash.equals(batch.sha256()) || Gateway.mayPass(answer.status())) return answer;
      }
      Request request = put(batch, WAIT).stillFor(Duration.ofSeconds(proxySeconds));
      Answer answer = submit(request);
      if (request.timedOutAfterItsBody()) allowForAProxy(batch);
      // The upload itself may have outlasted the patience.
      if (answer.status() == 202 && !known.containsKey(batch.id())) tries.gotFurther();
      return answer;
    }

    /** One that buffers says nothing while it passes the body on, and drops that if its client hangs up. */
    private void allowForAProxy(Batch batch) {
      long longer = Math.min(Math.max(4 * proxySeconds, FIRST_PROXY_SECONDS), batch.size() / SLOWEST_PROXY_BYTES_S);
      if (longer > proxySeconds) tries.gotFurther();
      proxySeconds = longer;
    }

    private Request put(Batch batch, Duration wait) throws IOException {
      Request request = about("PUT", batch, wait).body(batch.body());
      batch.headers().forEach(request::header);
      return mayBeLost(batch) ? request.header(SENT_BEFORE, "true") : request;
    }

    /** Of the first {@code lostParts}, each that may be lost says so. */
    private Request multipart(int lostParts) {
      UUID boundary = UUID.randomUUID();
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      for (int i = 0; i < undecided.size(); ++i) {
        Batch batch = undecided.get(i);
        body.writeBytes(partHead(batch, boundary, i < lostParts && mayBeLost(batch)));
        body.writeBytes(batch.bytes());
      }
      body.writeBytes(("\r\n--" + boundary + "--\r\n").getBytes(US_ASCII));
      return channel.request("POST", "outbox", "").waiting(WAIT)
          .header("Content-Type", "multipart/mixed; boundary=" + boundary)
          .body(BodyPublishers.ofByteArray(body.toByteArray()));
    }
  }
}

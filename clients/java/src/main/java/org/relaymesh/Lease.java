package org.relaymesh;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.relaymesh.Request.Answer;

/**
 * The right to collect one inbox, which a thread of its own renews. Claim what you have read, commit it with your
 * position, and then collect it. Once another collector has taken over, each of those fails as {@code lease_lost}.
 */
public final class Lease implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Lease.class.getName());

  /**
   * How far other collectors, and this name's earlier leases, may have come. docs/banks/api.md says how a collector
   * with a position of its own uses the stamps.
   */
  public record Grant(long othersThrough, long othersStamp, long claimedThrough, long claimedStamp) {}

  private final Channel channel;
  private final String collector;
  private final JsonNode grant;
  private final Thread renewer;
  private volatile long claimedThrough;
  private volatile Answer loss;

  private Lease(Channel channel, String collector, JsonNode grant, Duration term) {
    this.channel = channel;
    this.collector = collector;
    this.grant = grant;
    renewer = new Thread(() -> renew(term.dividedBy(3)), "relaymesh lease");
    renewer.setDaemon(true);
  }

  static Lease take(Channel channel, String collector, Duration term) throws IOException, InterruptedException {
    Map<String, Object> body = new HashMap<>(Map.of("collector", collector, "seconds", term.toSeconds(), "through", 0));
    while (true) {
      Answer answer = channel.gateway().tries().untilFinal(channel.request("POST", "inbox", "/lease").json(body));
      if (answer.status() == 200) {
        if (!answer.json().has("lease")) throw GatewayException.badAnswer("the answer is not a lease");
        Lease lease = new Lease(channel, collector, answer.json(), term);
        lease.renewer.start();
        return lease;
      }
      if (!answer.code().equals("leased")) throw answer.refusal();
      Long other = answer.json().path("lease").asLong();
      if (other > 0 && !other.equals(body.put("after", other))) LOG.log(Level.INFO, answer.refusal()::getMessage);
      Thread.sleep(Math.max(50, Math.min(1000, answer.json().path("held_for_ms").asLong())));
    }
  }

  /**
   * Where a reader that has no position begins: after the last collected batch. It fails as {@code needs_decision} if
   * the bank may have had later ones, unless the staff have said that it lacks them, which is {@code again}.
   */
  public Position start(boolean again) throws IOException, InterruptedException {
    JsonNode last = lastCollected();
    Position start = new Position(last.path("through").asLong(), last.path("chain").asText());
    long doubt = doubtedThrough(last);
    if (doubt <= start.seq() || again) return start;
    // Or the release would say that this name has had none, and the next start would have no doubt.
    claimedThrough = Math.max(claimedThrough, grant.path("claimed_through").asLong());
    throw new GatewayException(GatewayException.NEEDS_DECISION, "batches " + (start.seq() + 1) + " to " + doubt
        + " from " + channel.peer() + " are not collected, but may have been imported. Collect those that were");
  }

  /** The last batch that the bank may have had, for all that a reader with no position can tell. */
  public long doubtedThrough() throws IOException, InterruptedException {
    return doubtedThrough(lastCollected());
  }

  public Grant grant() {
    return new Grant(grant.path("others_through").asLong(), grant.path("others_stamp").asLong(),
        grant.path("claimed_through").asLong(), grant.path("claimed_stamp").asLong());
  }

  /** Before importing them. */
  public void claim(Position through) throws IOException, InterruptedException {
    claim(through, Map.of("through", through.seq()));
  }

  /** With a random number from 1 to 2^53 - 1, which the caller has saved with its position. */
  public void claim(Position through, long stamp) throws IOException, InterruptedException {
    claim(through, Map.of("through", through.seq(), "stamp", stamp));
  }

  /** Once their import is committed. The gateways then begin to forget them. */
  public void collect(Position through) throws IOException, InterruptedException {
    channel.gateway().call(request("/collected", Map.of("through", through.seq(), "chain", through.chain())));
  }

  /** Fails if a renewal has found the lease lost. It makes no request. */
  public void check() throws GatewayException {
    if (loss != null) throw loss.refusal();
  }

  /** Lets the next collector begin at once. If the gateway cannot be told, that one waits out the term. */
  @Override
  public void close() {
    renewer.interrupt();
    try {
      channel.gateway().send(request("/lease/renew", Map.of("through", claimedThrough, "release", true)));
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "the lease was not released", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void claim(Position through, Map<String, Object> members) throws IOException, InterruptedException {
    claimedThrough = Math.max(claimedThrough, through.seq());
    channel.gateway().call(request("/lease/renew", members));
  }

  private JsonNode lastCollected() throws IOException, InterruptedException {
    JsonNode last = channel.gateway().call(channel.request("GET", "inbox", "/collected")).json();
    if (!last.has("chain")) throw GatewayException.badAnswer("the answer is not a position");
    return last;
  }

  private long doubtedThrough(JsonNode lastCollected) {
    long doubt = lastCollected.path("awaited_through").asLong();
    for (String member : new String[] {"others_through", "claimed_through", "lost_through"}) {
      doubt = Math.max(doubt, grant.path(member).asLong());
    }
    return doubt;
  }

  private void renew(Duration period) {
    try {
      while (loss == null) {
        Thread.sleep(period.toMillis());
        try {
          Answer answer = channel.gateway().send(request("/lease/renew", Map.of()));
          if (answer.code().equals("lease_lost")) loss = answer;
        } catch (IOException e) {
          LOG.log(Level.WARNING, "the lease was not renewed", e);
        }
      }
    } catch (InterruptedException closed) {
      return;
    }
  }

  private Request request(String rest, Map<String, Object> members) throws IOException {
    Map<String, Object> body = new HashMap<>(members);
    body.putAll(Map.of("collector", collector, "lease", grant.get("lease").asLong()));
    return channel.request("POST", "inbox", rest).json(body);
  }
}

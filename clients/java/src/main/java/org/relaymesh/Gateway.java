package org.relaymesh;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.relaymesh.Request.Answer;

/**
 * A bank's own gateway, or the members of its group. Calls block, and are repeated through restarts and failovers.
 * Any number of threads may share it, and its outboxes and inboxes.
 */
public final class Gateway {
  private static final System.Logger LOG = System.getLogger(Gateway.class.getName());
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONGEST_PROBE_TIMEOUT = Duration.ofSeconds(16);

  /** Asked for each request, so that a token can be replaced. It gives "" where a certificate says who calls. */
  public interface Token {
    String get() throws IOException;
  }

  private final List<String> urls;
  private final Token token;
  private final HttpClient http;
  private final Duration patience;
  private final AtomicInteger member = new AtomicInteger();
  /** It doubles until a member answers, so that slow members are not all left in turn. */
  private volatile Duration probeTimeout = FIRST_PROBE_TIMEOUT;

  /** With a patience of five minutes, and Java's default settings for TLS. */
  public Gateway(List<String> urls, Token token) {
    this(urls, token, HttpClient.newBuilder().connectTimeout(Duration.ofSeconds(3)).build(), Duration.ofMinutes(5));
  }

  /** A call fails as {@link GatewayException#UNAVAILABLE} once it has got no further for {@code patience}. */
  public Gateway(List<String> urls, Token token, HttpClient http, Duration patience) {
    if (urls.isEmpty() || !urls.stream().allMatch(Gateway::isServer)) {
      throw new IllegalArgumentException(urls + ": write http://host:port or https://host:port");
    }
    this.urls = urls.stream().map(url -> url.replaceFirst("/$", "")).toList();
    this.token = token;
    this.http = http;
    this.patience = patience;
  }

  /** The same gateway, for calls that should give up sooner or later. */
  public Gateway withPatience(Duration other) {
    return new Gateway(urls, token, http, other);
  }

  /** The unnamed channel is "". */
  public Outbox outbox(String peer, String channel) {
    return new Outbox(new Channel(this, peer, channel));
  }

  public Inbox inbox(String peer, String channel) {
    return new Inbox(new Channel(this, peer, channel));
  }

  private static boolean isServer(String url) {
    return url.matches("https?://[^/?#@]+/?") && URI.create(url).getHost() != null;
  }

  /** One try. After a failure that may be this member's own, the next goes to another. */
  Answer send(Request request) throws IOException, InterruptedException {
    int asked = member.get();
    String url = urls.get(asked);
    Answer answer = request.send(http, url, token.get(), () -> urls.size() > 1 && isSilent(url));
    if (answer.status() != 0) probeTimeout = FIRST_PROBE_TIMEOUT;
    if (answer.status() == 0 || answer.status() >= 500) member.compareAndSet(asked, (asked + 1) % urls.size());
    return answer;
  }

  /** A request may rightly wait for long, so only a second one tells whether a member has stopped. */
  private boolean isSilent(String url) throws InterruptedException {
    Duration timeout = probeTimeout;
    HttpRequest probe = HttpRequest.newBuilder(URI.create(url + "/healthz")).version(HttpClient.Version.HTTP_1_1)
        .timeout(timeout).build();
    try {
      http.send(probe, HttpResponse.BodyHandlers.discarding());
      return false;
    } catch (HttpTimeoutException e) {
      if (timeout.compareTo(LONGEST_PROBE_TIMEOUT) < 0) probeTimeout = timeout.multipliedBy(2);
      return true;
    } catch (IOException e) {
      // One that is shutting down may still finish the request.
      return false;
    }
  }

  /** Gives a success, and throws a final refusal. */
  Answer call(Request request) throws IOException, InterruptedException {
    Answer answer = tries().untilFinal(request);
    if (answer.status() >= 300) throw answer.refusal();
    return answer;
  }

  static boolean mayPass(int status) {
    return status == 0 || status == 408 || status == 422 || status == 429 || status >= 500;
  }

  Tries tries() {
    return new Tries();
  }

  /** The pauses and the patience of one call. */
  final class Tries {
    private static final long FIRST_PAUSE_MS = 50;
    private static final long LONGEST_PAUSE_MS = 2000;
    private static final long LONGEST_RETRY_AFTER_S = 30;

    private long movedAt = System.nanoTime();
    private long pauseMs = FIRST_PAUSE_MS;

    Answer untilFinal(Request request) throws IOException, InterruptedException {
      while (true) {
        Answer answer = send(request);
        if (!mayPass(answer.status())) return answer;
        pause(answer);
      }
    }

    void gotFurther() {
      movedAt = System.nanoTime();
      pauseMs = FIRST_PAUSE_MS;
    }

    void pause(Answer answer) throws GatewayException, InterruptedException {
      String asked = answer.headers().firstValue("Retry-After").filter(text -> text.matches("\\d{1,9}")).orElse("0");
      pause(answer.refusal().getMessage(), 1000 * Math.min(Long.parseLong(asked), LONGEST_RETRY_AFTER_S));
    }

    void pause(String cause, long leastMs) throws GatewayException, InterruptedException {
      Duration left = patience.minusNanos(System.nanoTime() - movedAt);
      if (left.isNegative()) throw new GatewayException(GatewayException.UNAVAILABLE, cause);
      LOG.log(pauseMs < LONGEST_PAUSE_MS ? Level.DEBUG : Level.WARNING, () -> "trying again after " + cause);
      Thread.sleep(Math.max(pauseMs, leastMs));
      pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    }
  }
}

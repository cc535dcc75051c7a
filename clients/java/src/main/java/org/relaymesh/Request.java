package org.relaymesh;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One try of one HTTP request. It fails when no byte has moved for a while, however long it has lasted. */
final class Request {
  static final ObjectMapper JSON = new ObjectMapper();
  /** A gateway may take 10 s to hear its peer, beyond a request's {@code wait}. */
  private static final Duration STILLNESS = Duration.ofSeconds(20);
  private static final int MAX_GATHERED_BYTES = 64 << 20;

  /** Says where the body of a 200 or 206 goes. */
  interface Sink {
    OutputStream open(int status, HttpHeaders headers) throws IOException;
  }

  /** The status is 0, and the body the cause, if no whole answer came. */
  record Answer(int status, HttpHeaders headers, byte[] body) {
    JsonNode json() {
      try {
        return JSON.readTree(body);
      } catch (IOException e) {
        return MissingNode.getInstance();
      }
    }

    String code() {
      return status / 100 == 2 ? "" : json().path("error").asText("http_" + status);
    }

    GatewayException refusal() {
      return new GatewayException(code(), json().path("message").asText("the answer is not a gateway's"));
    }
  }

  private final String method;
  private final StringBuilder target;
  private final Map<String, String> headers = new LinkedHashMap<>();
  private HttpRequest.BodyPublisher body = HttpRequest.BodyPublishers.noBody();
  private Duration stillness = STILLNESS;
  private Sink sink;
  private boolean timedOutAfterItsBody;

  Request(String method, String path) {
    this.method = method;
    this.target = new StringBuilder(path);
  }

  Request query(String name, Object value) {
    target.append(target.indexOf("?") < 0 ? '?' : '&').append(name).append('=');
    target.append(Encoding.escape(value.toString()));
    return this;
  }

  Request waiting(Duration wait) {
    stillness = STILLNESS.plus(wait);
    return query("wait", wait.toMillis() / 1000.0);
  }

  /** After {@link #waiting}. */
  Request stillFor(Duration more) {
    stillness = stillness.plus(more);
    return this;
  }

  /** Whether the server took the whole body, and was then still for too long. */
  boolean timedOutAfterItsBody() {
    return timedOutAfterItsBody;
  }

  /** For a caller that would ask again anyway, so that the gateway need not ask its peer first. */
  Request fromOwnDisk() {
    return header("Cache-Control", "max-stale");
  }

  Request header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  Request body(HttpRequest.BodyPublisher publisher) {
    body = publisher;
    return this;
  }

  Request json(Map<String, ?> members) throws IOException {
    return header("Content-Type", "application/json")
        .body(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(members)));
  }

  Request into(Sink target) {
    sink = target;
    return this;
  }

  /** Says whether to give up on a server that has been still for a second. */
  interface Watch {
    boolean givesUp() throws InterruptedException;
  }

  /** Throws only for a fault of the sink. */
  Answer send(HttpClient http, String url, String token, Watch watch) throws IOException, InterruptedException {
    Transfer transfer = new Transfer();
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + target)).version(HttpClient.Version.HTTP_1_1);
    headers.forEach(request::header);
    if (!token.isEmpty()) request.header("Authorization", "Bearer " + token);
    var coming = http.sendAsync(request.method(method, transfer).build(), transfer);
    try {
      while (true) {
        try {
          HttpResponse<Void> head = coming.get(1, TimeUnit.SECONDS);
          return new Answer(head.statusCode(), head.headers(), transfer.gathered.toByteArray());
        } catch (TimeoutException e) {
          long movedAt = transfer.movedAt;
          Duration still = Duration.ofNanos(System.nanoTime() - movedAt);
          boolean timedOut = still.compareTo(stillness) > 0;
          timedOutAfterItsBody = timedOut && transfer.isSent;
          boolean isSilent = timedOut || (still.toSeconds() >= 1 && watch.givesUp());
          if (isSilent && transfer.movedAt == movedAt && !coming.isDone()) return noAnswer(url + " is silent");
        } catch (ExecutionException e) {
          return noAnswer(url + ": " + e.getCause());
        }
      }
    } finally {
      coming.cancel(true);
      transfer.end();
    }
  }

  private static Answer noAnswer(String cause) throws IOException {
    return new Answer(0, HttpHeaders.of(Map.of(), (name, value) -> true),
        JSON.writeValueAsBytes(Map.of("error", "no_answer", "message", cause)));
  }

  /** Passes both bodies on, and notes when they last moved. */
  private final class Transfer implements HttpRequest.BodyPublisher, HttpResponse.BodyHandler<Void> {
    final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
    volatile long movedAt = System.nanoTime();
    volatile boolean isSent;
    private OutputStream out;
    private IOException fault;
    private boolean ended;

    @Override
    public long contentLength() {
      return body.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> socket) {
      body.subscribe(new Flow.Subscriber<ByteBuffer>() {
        @Override
        public void onSubscribe(Flow.Subscription subscription) {
          socket.onSubscribe(subscription);
        }

        @Override
        public void onNext(ByteBuffer piece) {
          movedAt = System.nanoTime();
          socket.onNext(piece);
        }

        @Override
        public void onError(Throwable error) {
          socket.onError(error);
        }

        @Override
        public void onComplete() {
          isSent = true;
          socket.onComplete();
        }
      });
    }

    @Override
    public HttpResponse.BodySubscriber<Void> apply(HttpResponse.ResponseInfo head) {
      return HttpResponse.BodySubscribers.ofByteArrayConsumer(piece -> take(head, piece.orElse(new byte[0])));
    }

    private synchronized void take(HttpResponse.ResponseInfo head, byte[] piece) {
      if (ended) throw new IllegalStateException("the request was given up");
      try {
        boolean isStreamed = sink != null && (head.statusCode() == 200 || head.statusCode() == 206);
        if (out == null) out = isStreamed ? sink.open(head.statusCode(), head.headers()) : gathered;
        if (gathered.size() > MAX_GATHERED_BYTES) throw GatewayException.badAnswer("the answer is too long");
        out.write(piece);
        movedAt = System.nanoTime();
      } catch (IOException e) {
        fault = e;
        throw new IllegalStateException(e);
      }
    }

    /** The sink gets nothing after this. */
    synchronized void end() throws IOException {
      ended = true;
      if (fault != null) throw fault;
    }
  }
}

package org.relaymesh;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpHeaders;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.relaymesh.Request.Answer;

/**
 * Reads one channel of one peer. Each read checks the batch's hash, and fails as {@code forked} if the reader's
 * position is no longer in the gateway's chain.
 */
public final class Inbox {
  /** What the gateway may put in one answer beside the first batch, with the parts' headers. */
  private static final int MOST_OTHER_BYTES = 20 << 20;
  private static final int LARGEST_IN_MEMORY = 1 << 30;

  private final Channel channel;
  private final Gateway gateway;

  Inbox(Channel channel) {
    this.channel = channel;
    this.gateway = channel.gateway();
  }

  /** Waits for as long as another collector has the inbox. Give each a name of its own that outlasts its restarts. */
  public Lease lease(String collector, Duration term) throws IOException, InterruptedException {
    return Lease.take(channel, collector, term);
  }

  /** If this is past a reader's position, another has collected, or the reader's own store has gone back. */
  public long collectedThrough() throws IOException, InterruptedException {
    return gateway.call(channel.request("GET", "inbox", "").fromOwnDisk()).json().path("collected_through").asLong();
  }

  /**
   * The batches that follow, in memory, or none if none comes within {@code wait}. It fails as {@code too_large} if the
   * next one has over {@code maxBytes}, which {@link #download} can take.
   */
  public List<Delivery> read(Position after, Duration wait, int maxBytes) throws IOException, InterruptedException {
    int most = Math.min(maxBytes, LARGEST_IN_MEMORY);
    var tooLarge = new GatewayException("too_large", "batch " + (after.seq() + 1) + " has over " + most + " bytes");
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    Answer answer = gateway.tries().untilFinal(next(after, "/onward", wait).into((status, headers) -> {
      if (headers.firstValueAsLong("Content-Length").orElse(0) > most + MOST_OTHER_BYTES) throw tooLarge;
      body.reset();
      return body;
    }));
    if (answer.status() != 200) return withoutBytes(after, answer).stream().toList();
    List<Delivery> parts = split(body.toByteArray(), answer.headers(), after.seq() + 1);
    List<Delivery> fitting = parts.stream().takeWhile(part -> part.bytes().length <= most).toList();
    if (fitting.isEmpty()) throw tooLarge;
    return fitting;
  }

  /**
   * Streams the next batch, of any size, into {@code file}, and syncs it. An answer that is cut short goes on from
   * there. Unless a batch that is not stopped is returned, the file holds nothing of use.
   */
  public Optional<Delivery> download(Position after, Duration wait, Path file)
      throws IOException, InterruptedException {
    try (FileChannel out = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE,
        StandardOpenOption.TRUNCATE_EXISTING)) {
      Draft draft = new Draft(out);
      for (Gateway.Tries tries = gateway.tries(); ; ) {
        long had = out.size();
        Request request = next(after, "", wait).into(draft);
        if (had > 0) request.header("Range", "bytes=" + had + "-").header("If-Range", draft.tag);
        Answer answer = gateway.send(request);
        if (answer.status() == 200 || answer.status() == 206) {
          out.force(true);
          return Optional.of(described(after, answer).checked(Encoding.HEX.formatHex(draft.hash.digest())));
        }
        if (answer.status() == 416 && had > 0) {
          draft.clear();
        } else if (!Gateway.mayPass(answer.status())) {
          return withoutBytes(after, answer);
        }
        if (out.size() > had) tries.gotFurther();
        tries.pause(answer);
      }
    }
  }

  /** The receiver's copy. {@link Receipt#verify} shows who sent the batch. */
  public Receipt receipt(Delivery delivery) throws IOException, InterruptedException {
    Request request = channel.request("GET", "inbox", "/" + delivery.position().seq() + "/receipt");
    JsonNode json = gateway.call(request).json();
    Receipt receipt = Receipt.parse(json.toString());
    if (!json.path("chain").asText().equals(delivery.position().chain())) {
      throw GatewayException.badAnswer("the receipt is not for the batch " + delivery.id());
    }
    return receipt;
  }

  private Request next(Position after, String rest, Duration wait) {
    return channel.request("GET", "inbox", "/" + (after.seq() + 1) + rest).waiting(wait).fromOwnDisk()
        .header("Previous-Chain", after.chain());
  }

  private static Delivery described(Position after, Answer answer) throws GatewayException {
    return Delivery.of(after.seq() + 1, name -> answer.headers().firstValue(name).orElse(""), null);
  }

  private static Optional<Delivery> withoutBytes(Position after, Answer answer) throws GatewayException {
    if (answer.status() == 204) return Optional.empty();
    if (answer.status() != 410 || answer.headers().firstValue("Batch-Outcome").isEmpty()) throw answer.refusal();
    return Optional.of(described(after, answer));
  }

  private static List<Delivery> split(byte[] body, HttpHeaders headers, long firstSeq) throws GatewayException {
    String boundary = headers.firstValue("Content-Type").orElse("").replaceFirst(".*boundary=\"?([^\";]+).*", "$1");
    String text = new String(body, ISO_8859_1);
    String opening = "\r\n--" + boundary + "\r\n";
    List<Delivery> parts = new ArrayList<>();
    int at = 0;
    try {
      while (text.startsWith(opening, at)) {
        int end = text.indexOf("\r\n\r\n", at);
        Map<String, String> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line : text.substring(at + opening.length(), end).split("\r\n")) {
          fields.put(line.substring(0, line.indexOf(':')), line.substring(line.indexOf(':') + 1).strip());
        }
        at = Math.min(end + 4 + Integer.parseInt(fields.get("Content-Length")), body.length);
        byte[] bytes = Arrays.copyOfRange(body, end + 4, at);
        Delivery part = Delivery.of(firstSeq + parts.size(), name -> fields.getOrDefault(name, ""), bytes);
        parts.add(part.checked(Encoding.sha256Of(bytes)));
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw GatewayException.badAnswer("a part of the answer is malformed");
    }
    if (parts.isEmpty() || !text.startsWith("\r\n--" + boundary + "--", at)) {
      throw GatewayException.badAnswer("the answer is not a list of batches");
    }
    return parts;
  }

  /** What has come of one batch so far. */
  private static final class Draft implements Request.Sink {
    final MessageDigest hash = Encoding.sha256();
    String tag = "";
    private final FileChannel file;

    Draft(FileChannel file) {
      this.file = file;
    }

    void clear() throws IOException {
      file.truncate(0);
      hash.reset();
    }

    @Override
    public OutputStream open(int status, HttpHeaders headers) throws IOException {
      if (status == 200) clear();
      tag = headers.firstValue("ETag").orElse("\"\"");
      return new DigestOutputStream(Channels.newOutputStream(file), hash);
    }
  }
}

package org.relaymesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** What is to be sent. The same id with the same bytes is the same batch, so it is safe to send it again. */
public final class Batch {
  /** RFC 3339 has no later time. */
  public static final Instant LATEST_EXPIRY = Instant.parse("9999-12-31T23:59:59.999999999Z");
  private static final int MAX_ID_BYTES = 255;
  private static final int MAX_PROPERTIES = 256;
  private static final int MAX_PROPERTY_BYTES = 4096;
  private static final Pattern PROPERTY_NAME = Pattern.compile("[A-Za-z0-9_.$-]{1,128}");

  /** What the caller knows of earlier tries. */
  enum Past { UNKNOWN, TRIED, PEER_LACKS_IT }

  private final String id;
  private final long size;
  private final String sha256;
  /** One of these two is null. */
  private final byte[] bytes;
  private final Path file;
  private final Map<String, String> properties = new TreeMap<>();
  private int propertyBytes;
  private Instant expiry;
  private Past past = Past.UNKNOWN;

  private Batch(String id, long size, String sha256, byte[] bytes, Path file) {
    if (id.isEmpty() || utf8Length(id) > MAX_ID_BYTES || id.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException("an id is 1 to 255 bytes of UTF-8, with no control characters");
    }
    this.id = id;
    this.size = size;
    this.sha256 = sha256;
    this.bytes = bytes;
    this.file = file;
  }

  /** The bytes are not copied. */
  public static Batch of(String id, byte[] bytes) {
    return new Batch(id, bytes.length, Encoding.sha256Of(bytes), bytes, null);
  }

  /** The file is hashed now, and streamed at each try. If it changes meanwhile, the gateway refuses it. */
  public static Batch of(String id, Path file) throws IOException {
    MessageDigest hash = Encoding.sha256();
    try (InputStream in = Files.newInputStream(file)) {
      long size = in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), hash));
      return new Batch(id, size, Encoding.HEX.formatHex(hash.digest()), null, file);
    }
  }

  /** Both banks sign it. Give it the same value whenever the batch is sent. */
  public Batch property(String name, String value) {
    if (!PROPERTY_NAME.matcher(name).matches() || properties.containsKey(name)) {
      throw new IllegalArgumentException("a property's name is 1 to 128 of A-Z a-z 0-9 _ . - $, each once: " + name);
    }
    int total = propertyBytes + name.length() + utf8Length(value);
    if (total > MAX_PROPERTY_BYTES || properties.size() == MAX_PROPERTIES) {
      throw new IllegalArgumentException("a batch has at most 256 properties, of 4,096 bytes in all");
    }
    properties.put(name, value);
    propertyBytes = total;
    return this;
  }

  /** Only in a channel that the map marks as stoppable or instant. */
  public Batch expiresAt(Instant time) {
    if (time.isBefore(Instant.EPOCH) || time.isAfter(LATEST_EXPIRY)) {
      throw new IllegalArgumentException("an expiry is in the years 1970 to 9999: " + time);
    }
    expiry = time;
    return this;
  }

  /**
   * An earlier run may have sent it. It is then held if a fork may have dropped it, and no list says. If the gateway
   * lacks it and it is stopped, it is in doubt and not void.
   */
  public Batch triedBefore() {
    past = Past.TRIED;
    return this;
  }

  /** The staff have found that the peer lacks it, so it is not held. */
  public Batch peerLacksIt() {
    past = Past.PEER_LACKS_IT;
    return this;
  }

  public String id() {
    return id;
  }

  public long size() {
    return size;
  }

  public String sha256() {
    return sha256;
  }

  boolean expires() {
    return expiry != null;
  }

  boolean hasDetails() {
    return !properties.isEmpty() || expiry != null;
  }

  /** Whether a receipt, or a list's entry, has its properties and an expiry. A repeat keeps the first one's trace. */
  boolean hasItsDetailsIn(JsonNode kept) {
    return (expiry == null || kept.has("expires_at")) && properties.entrySet().stream().allMatch(own ->
        own.getValue().equals(kept.path("properties").path(own.getKey()).textValue())
            || own.getKey().equals("traceparent") || own.getKey().equals("tracestate"));
  }

  Past past() {
    return past;
  }

  /** Null for a file. */
  byte[] bytes() {
    return bytes;
  }

  BodyPublisher body() throws IOException {
    return file == null ? BodyPublishers.ofByteArray(bytes) : BodyPublishers.ofFile(file);
  }

  Map<String, String> headers() {
    Map<String, String> headers = new LinkedHashMap<>(Map.of("Batch-Sha256", sha256));
    if (!properties.isEmpty()) headers.put("Batch-Properties", Encoding.writeProperties(properties));
    if (expiry != null) headers.put("Batch-Expires", expiry.toString());
    return headers;
  }

  private static int utf8Length(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    if (!new String(encoded, UTF_8).equals(text)) throw new IllegalArgumentException("text has half a surrogate pair");
    return encoded.length;
  }
}

package org.relaymesh;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Both banks' signed word that one sent a batch and the other stored it. Its proof has been followed from the batch to
 * the head that was signed, so {@link #verify} vouches for all that it says. docs/contributors/storage.md has the format.
 */
public final class Receipt {
  /** The first byte of each kind of hashed input. */
  private static final int BATCH = 1, JOIN = 2, NAMED_BATCH = 3, DETAILS = 4, STOP = 5;
  private static final int PROPERTIES_TAG = 1, STOP_TERMS_TAG = 3;
  private static final int CHAIN_LEVELS = 8;
  private static final long MOST_STOPPED = 20_000_000;

  private final JsonNode json;
  private final long version;
  private final Map<String, String> properties = new TreeMap<>();
  private Instant expiry;
  private boolean isStoppable;
  /** Empty if the batch is stored. A proof that it was stopped never leaves this package as a receipt. */
  private String stop = "";
  private final Signed stored;
  private final Signed sent;

  private Receipt(JsonNode json) {
    this.json = json;
    version = number(json, "version");
    require(version >= 1 && version <= 4, "its version is not known");
    require(version == 4 || (version == 3) == json.has("channel"), "its version does not go with its channel");
    require(text(json, "sha256").equals(Encoding.HEX.formatHex(hex(json, "sha256", 32))), "its hash is misspelt");
    byte[] head = followProof();
    byte[] stops = version == 4 ? stopsAtHead(json.path("exceptions")) : null;
    checkPlainWords();
    if (version == 1) {
      require(!json.has("accepted_at") && !json.has("more_details"), "its version has no details");
      stored = statement("relaymesh head 1", head);
      sent = null;
      return;
    }
    stored = dated(stops == null ? "relaymesh stored 2" : "relaymesh stored 3", head, "stored");
    sent = dated("relaymesh sent 2", head, "sent");
    if (!channel().isEmpty()) sent.text(channel());
    if (!channel().isEmpty() || stops != null) stored.text(channel());
    if (stops != null) stored.raw(stops);
  }

  /** Refuses the proof that a batch was stopped, and a receipt that contradicts itself. It checks no signature. */
  public static Receipt parse(String text) throws IOException {
    Receipt receipt = read(Request.JSON.reader().with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).readTree(text));
    if (!receipt.stop.isEmpty()) throw GatewayException.badAnswer("this is no receipt: its batch is " + receipt.stop);
    return receipt;
  }

  static Receipt read(JsonNode json) throws GatewayException {
    try {
      return new Receipt(json);
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException | BufferUnderflowException e) {
      throw GatewayException.badAnswer("the receipt is not sound: " + e.getMessage());
    }
  }

  /**
   * Checks both signatures, against each bank's public keys in hexadecimal. Leave out keys that were revoked. It
   * refuses a receipt of version 1, which the receiver could have made alone.
   */
  public void verify(Map<String, ? extends Collection<String>> keys) throws GatewayException {
    if (!isStoredBy(keysOf(to(), keys))) throw unsigned(to());
    if (sent == null) throw GatewayException.badAnswer("a receipt of version 1 has no signature of " + from());
    if (!isSigned(sent, "sent_signature", keysOf(from(), keys))) throw unsigned(from());
  }

  public String from() {
    return text(json, "from");
  }

  public String to() {
    return text(json, "to");
  }

  public String channel() {
    return json.has("channel") ? text(json, "channel") : "";
  }

  public String id() {
    return text(json, "id");
  }

  public long seq() {
    return number(json, "seq");
  }

  public long size() {
    return number(json, "bytes");
  }

  public String sha256() {
    return text(json, "sha256");
  }

  public Map<String, String> properties() {
    return Collections.unmodifiableMap(properties);
  }

  /** By the receiver's clock. A receipt of version 1 has no time. */
  public Optional<Instant> storedAt() {
    return version == 1 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis("stored_at")));
  }

  /** For the bank's records, and for {@code relaymesh receipt verify}. */
  public String toJson() {
    return json.toString();
  }

  String stop() {
    return stop;
  }

  boolean isStoredBy(Collection<String> keys) {
    return isSigned(stored, "signature", keys);
  }

  /** The same for all receipts under one signature. */
  String storedStatement() {
    return Encoding.HEX.formatHex(stored.bytes()) + " " + text(json, "signature");
  }

  static GatewayException unsigned(String bank) {
    return GatewayException.badAnswer("no known key of " + bank + " signed the receipt");
  }

  private static Collection<String> keysOf(String bank, Map<String, ? extends Collection<String>> keys) {
    return keys.containsKey(bank) ? keys.get(bank) : List.of();
  }

  private boolean isSigned(Signed statement, String member, Collection<String> keys) {
    byte[] signature = hex(json, member, 64);
    return keys.stream().anyMatch(key -> statement.isSignedBy(key, signature));
  }

  private Signed statement(String purpose, byte[] head) {
    hex(json, "signature", 64);
    return new Signed().text("relaymesh 1").text(purpose).text(from()).text(to())
        .varint(number(json, "head_seq")).raw(head);
  }

  private Signed dated(String purpose, byte[] head, String claim) {
    hex(json, "sent_signature", 64);
    return statement(purpose, head).raw(hex(json, "other_links", 32)).raw(hex(json, claim + "_epoch", 24))
        .varint(millis(claim + "_at"));
  }

  /** Gives the link at the head. The batch's own link is made of the steps before the first one on the right. */
  private byte[] followProof() {
    String name = json.has("name") ? text(json, "name") : "";
    Signed label = new Signed().varint(name.isEmpty() ? BATCH : NAMED_BATCH).varint(seq()).text(id()).varint(size())
        .raw(hex(json, "sha256", 32));
    byte[] hash = (name.isEmpty() ? label : label.text(name)).hash();
    JsonNode steps = json.path("proof");
    require(steps.isArray(), "it has no proof");
    int step = 0;
    for (; steps.path(step).has("left"); ++step) hash = join(steps.get(step), hash);
    require(Arrays.equals(hash, hex(json, "chain", 32)), "its batch does not match its chain");
    // Details add one step, so they can be neither altered nor left out.
    boolean hasDetails = json.has("accepted_at") || json.has("more_details");
    int levels = Math.min(CHAIN_LEVELS, 1 + Long.numberOfTrailingZeros(seq()) / 3);
    require(step == levels + (hasDetails ? 1 : 0), "its details do not match its chain");
    if (hasDetails) readDetails(hex(steps.get(0), "left", 32));
    for (; step < steps.size(); ++step) hash = join(steps.get(step), hash);
    return hash;
  }

  private static byte[] join(JsonNode step, byte[] hash) {
    Signed both = new Signed().varint(JOIN);
    return (step.has("left") ? both.raw(hex(step, "left", 32)).raw(hash) : both.raw(hash).raw(hex(step, "right", 32)))
        .hash();
  }

  private void readDetails(byte[] signedHash) {
    byte[] more = json.has("more_details") ? Encoding.HEX.parseHex(text(json, "more_details")) : new byte[0];
    byte[] hash = new Signed().varint(DETAILS).varint(millis("accepted_at")).raw(more).hash();
    require(Arrays.equals(hash, signedHash), "its details do not match its chain");
    for (ByteBuffer in = ByteBuffer.wrap(more); in.hasRemaining(); ) {
      long tag = Signed.readVarint(in);
      ByteBuffer value = Signed.readBlob(in);
      require(tag % 2 == 1, "it has a condition that this client cannot read");
      if (tag == PROPERTIES_TAG) {
        for (long left = Signed.readVarint(value); left > 0; --left) {
          properties.put(Signed.readText(value), Signed.readText(value));
        }
      } else if (tag == STOP_TERMS_TAG) {
        isStoppable = true;
        long millis = Signed.readVarint(value);
        if (millis > 0) expiry = Instant.ofEpochMilli(millis);
      }
    }
  }

  /** The ranges must show all that was stopped from this batch to the head, or it could be among the rest. */
  private byte[] stopsAtHead(JsonNode exceptions) {
    long last = number(exceptions, "last");
    byte[] hash = hex(exceptions, "hash", 32);
    require(last < seq(), "its exceptions do not cover its batch");
    long stopped = 0;
    for (JsonNode range : exceptions.path("ranges")) {
      long first = number(range, "first");
      long count = number(range, "count");
      String outcome = text(range, "outcome");
      int fate = List.of("void", "in_doubt").indexOf(outcome) + 1;
      stopped = Math.addExact(stopped, count);
      require(fate > 0 && first > last && count > 0 && stopped <= MOST_STOPPED
          && Math.addExact(first, count - 1) <= number(json, "head_seq"), "its exceptions are out of order");
      for (long seq = first; seq - first < count; last = seq++) {
        hash = new Signed().varint(STOP).varint(last).raw(hash).varint(seq).varint(fate).hash();
        if (seq == seq()) stop = outcome;
      }
    }
    require(last > 0, "its exceptions are empty");
    require(stop.isEmpty() || isStoppable, "its batch was stopped, which the sender did not allow");
    return new Signed().varint(last).raw(hash).bytes();
  }

  /** No signature covers these members, so they must say just what the signed ones do. */
  private void checkPlainWords() {
    ObjectNode signed = Request.JSON.createObjectNode();
    properties.forEach(signed::put);
    require(json.has("properties") ? json.get("properties").equals(signed) : signed.isEmpty(),
        "its properties are not the signed ones");
    require(json.has("expires_at") ? Instant.parse(text(json, "expires_at")).equals(expiry) : expiry == null,
        "its expiry is not the signed one");
    require(json.path("outcome").asText("").equals(stop), "its outcome is not the signed one");
  }

  private long millis(String member) {
    Instant time = Instant.parse(text(json, member));
    require(time.getNano() % 1_000_000 == 0, "its " + member + " is finer than what was signed");
    return time.toEpochMilli();
  }

  private static String text(JsonNode object, String member) {
    require(object.path(member).isTextual(), "it has no text " + member);
    return object.get(member).textValue();
  }

  private static long number(JsonNode object, String member) {
    JsonNode value = object.path(member);
    require(value.isIntegralNumber() && value.canConvertToLong() && value.asLong() >= 0, "it has no number " + member);
    return value.asLong();
  }

  private static byte[] hex(JsonNode object, String member, int size) {
    byte[] bytes = Encoding.HEX.parseHex(text(object, member));
    require(bytes.length == size, "its " + member + " has the wrong length");
    return bytes;
  }

  private static void require(boolean holds, String fault) {
    if (!holds) throw new IllegalArgumentException(fault);
  }
}

package org.relaymesh.jms;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.jms.BytesMessage;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.Session;
import javax.jms.TextMessage;
import org.relaymesh.Batch;
import org.relaymesh.Delivery;

/** A message as a batch, and back. The batch's bytes are just the body, so the other bank needs no bridge. */
final class Messages {
  private static final String CORRELATION_ID = "correlation-id";
  private static final String BODY = "jms.body";
  private static final String TYPE = "jms.type";
  private static final String EXPIRATION = "jms.expiration";
  /** Such as "amount:Long urgent:Boolean". The other properties are strings. */
  private static final String TYPES = "jms.types";
  private static final List<String> OWN = List.of(CORRELATION_ID, BODY, TYPE, EXPIRATION, TYPES);
  private static final Map<String, Function<String, Object>> PARSERS = Map.of("Boolean", Boolean::valueOf,
      "Byte", Byte::valueOf, "Short", Short::valueOf, "Integer", Integer::valueOf, "Long", Long::valueOf,
      "Float", Float::valueOf, "Double", Double::valueOf);
  /** A broker acts on such names at each send, as by repeating or rerouting a message. */
  private static final Pattern STEERING = Pattern.compile("(_?AMQ_|_HQ_).*|scheduledJobId");
  /** Nor may a peer set these. The last three would replace the headers of a STOMP consumer's frame. */
  private static final Pattern RESERVED =
      Pattern.compile("JMS(?!XGroupID$).*|relaymesh_.*|content-length|message-id|transformation");
  /** These tell of one delivery to the bridge, and are no part of the message. */
  private static final Pattern OF_DELIVERY =
      Pattern.compile("JMSX(DeliveryCount|RcvTimestamp|ConsumerTXID|State|GroupFirstForConsumer)");
  private static final String PREFIX = "relaymesh_";

  private Messages() {}

  /** The same at each redelivery. Any exception says why the message cannot cross. */
  static Batch toBatch(Message message, boolean stoppable) throws JMSException {
    if (message.getJMSMessageID() == null) throw new IllegalArgumentException("it has no JMSMessageID");
    Batch batch = Batch.of(message.getJMSMessageID(), bodyOf(message));
    if (message instanceof TextMessage) batch.property(BODY, "text");
    if (message.getJMSCorrelationID() != null) batch.property(CORRELATION_ID, message.getJMSCorrelationID());
    if (message.getJMSType() != null) batch.property(TYPE, message.getJMSType());
    long expiration = message.getJMSExpiration();
    // Programs say "for ever" with a huge time to live, which may overflow.
    boolean ends = expiration > 0 && expiration <= Batch.LATEST_EXPIRY.toEpochMilli();
    if (ends && stoppable) batch.expiresAt(Instant.ofEpochMilli(expiration));
    if (expiration != 0 && !stoppable) batch.property(EXPIRATION, Long.toString(expiration));
    List<String> types = new ArrayList<>();
    for (var property : propertiesOf(message).entrySet()) {
      String name = property.getKey();
      String type = property.getValue().getClass().getSimpleName();
      if (OWN.contains(name)) throw new IllegalArgumentException("the bridge itself uses the property " + name);
      if (!type.equals("String") && !PARSERS.containsKey(type)) {
        throw new IllegalArgumentException("the property " + name + " is a " + type + ", which JMS does not know");
      }
      batch.property(name, property.getValue().toString());
      if (!type.equals("String")) types.add(name + ":" + type);
    }
    return types.isEmpty() ? batch : batch.property(TYPES, String.join(" ", types));
  }

  /** Any batch makes a message, whatever its peer has put in it. */
  static Message toMessage(Delivery delivery, String peer, Session session) throws JMSException {
    Map<String, String> properties = delivery.properties();
    String text = "text".equals(properties.get(BODY)) ? new String(delivery.bytes(), UTF_8) : null;
    Message message;
    if (text != null && Arrays.equals(text.getBytes(UTF_8), delivery.bytes())) {
      message = session.createTextMessage(text);
    } else {
      BytesMessage bytes = session.createBytesMessage();
      bytes.writeBytes(delivery.bytes());
      message = bytes;
    }
    message.setJMSCorrelationID(properties.get(CORRELATION_ID));
    message.setJMSType(properties.get(TYPE));
    Map<String, Function<String, Object>> parsers = new HashMap<>();
    for (String word : properties.getOrDefault(TYPES, "").split(" ")) {
      int colon = word.indexOf(':');
      if (colon > 0) parsers.put(word.substring(0, colon), PARSERS.get(word.substring(colon + 1)));
    }
    for (var property : properties.entrySet()) {
      String name = property.getKey();
      if (!OWN.contains(name)) setPeersProperty(message, name, typed(property.getValue(), parsers.get(name)));
    }
    message.setStringProperty(PREFIX + "from", peer);
    message.setStringProperty(PREFIX + "id", delivery.id());
    message.setLongProperty(PREFIX + "seq", delivery.position().seq());
    return message;
  }

  /** What is left of it, or 0 for no end. A message that came too late expires at once, by the broker's own rules. */
  static long timeToLive(Delivery delivery) {
    String expiration = delivery.properties().getOrDefault(EXPIRATION, "");
    return expiration.matches("\\d{1,15}") ? Math.max(1, Long.parseLong(expiration) - System.currentTimeMillis()) : 0;
  }

  /** Says on a received message why it did not cross. Sending it on gives it a new id, so the old one is kept. */
  static void markFailed(Message message, String code, String reason) throws JMSException {
    Map<String, Object> properties = Map.of();
    try {
      properties = propertiesOf(message);
    } catch (JMSException | RuntimeException e) {
      reason += ". Its properties cannot be read, and are left out";
    }
    message.clearProperties();
    for (var property : properties.entrySet()) {
      String name = property.getKey();
      try {
        message.setObjectProperty(STEERING.matcher(name).matches() ? "original_" + name : name, property.getValue());
      } catch (JMSException | RuntimeException notForAProgramToSet) {
        Object value = property.getValue();
        message.setStringProperty("original_" + name.replaceAll("\\W", "_"),
            value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value.toString());
      }
    }
    message.setStringProperty(PREFIX + "id", message.getJMSMessageID());
    message.setStringProperty(PREFIX + "error", code);
    message.setStringProperty(PREFIX + "reason", reason);
  }

  private static void setPeersProperty(Message message, String name, Object value) throws JMSException {
    boolean isReserved = STEERING.matcher(name).matches() || RESERVED.matcher(name).matches();
    try {
      message.setObjectProperty(isReserved ? "peer_" + name : name, value);
    } catch (JMSException | RuntimeException notAnIdentifier) {
      message.setObjectProperty("peer_" + name.replaceAll("[.-]", "_"), value);
    }
  }

  private static Object typed(String text, Function<String, Object> parser) {
    try {
      Object value = parser == null ? text : parser.apply(text);
      return value instanceof Boolean && !value.toString().equals(text) ? text : value;
    } catch (NumberFormatException e) {
      return text;
    }
  }

  private static Map<String, Object> propertiesOf(Message message) throws JMSException {
    Map<String, Object> properties = new TreeMap<>();
    for (Enumeration<?> names = message.getPropertyNames(); names.hasMoreElements(); ) {
      String name = (String) names.nextElement();
      Object value = OF_DELIVERY.matcher(name).matches() ? null : message.getObjectProperty(name);
      if (value != null) properties.put(name, value);
    }
    // ActiveMQ lists this for every message of a group, whose numbers begin at 1.
    properties.remove("JMSXGroupSeq", 0);
    return properties;
  }

  private static byte[] bodyOf(Message message) throws JMSException {
    if (message instanceof TextMessage textual) {
      String text = textual.getText() == null ? "" : textual.getText();
      byte[] bytes = text.getBytes(UTF_8);
      if (!new String(bytes, UTF_8).equals(text)) throw new IllegalArgumentException("its text is not Unicode");
      return bytes;
    }
    if (!(message instanceof BytesMessage binary)) {
      throw new IllegalArgumentException("only a TextMessage or a BytesMessage can cross");
    }
    byte[] bytes = new byte[Math.toIntExact(binary.getBodyLength())];
    binary.readBytes(bytes);
    return bytes;
  }
}

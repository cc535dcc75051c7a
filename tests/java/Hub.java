import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import javax.jms.BytesMessage;
import javax.jms.Connection;
import javax.jms.DeliveryMode;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageConsumer;
import javax.jms.MessageProducer;
import javax.jms.Session;
import javax.jms.TextMessage;
import org.apache.activemq.ActiveMQConnectionFactory;
import org.apache.activemq.Service;
import org.apache.activemq.broker.BrokerService;
import org.apache.activemq.broker.region.Queue;
import org.apache.activemq.broker.region.policy.PolicyEntry;
import org.apache.activemq.broker.region.policy.PolicyMap;
import org.apache.activemq.command.ActiveMQQueue;
import org.apache.activemq.command.ActiveMQTextMessage;
import org.apache.activemq.util.ByteSequence;

/** A bank's hub, for the bridge's tests: ActiveMQ on loopback with its store in a folder, and a user of its queues. */
final class Hub {
  private final BrokerService broker = new BrokerService();
  private final Session session;
  private final Session filler;

  /** PORT FOLDER */
  public static void main(String[] words) throws Exception {
    Driver.serve(new Hub("tcp://127.0.0.1:" + words[0], words[1])::answer);
  }

  private Hub(String url, String folder) throws Exception {
    broker.setUseJmx(false);
    broker.setDataDirectory(folder);
    // ActiveMQ's default is to extend it.
    PolicyEntry policy = new PolicyEntry();
    policy.setUsePrefetchExtension(Boolean.getBoolean("extends"));
    policy.setMemoryLimit(Long.getLong("queue_bytes", 0));
    Long brokerBytes = Long.getLong("broker_bytes");
    if (brokerBytes != null) broker.getSystemUsage().getMemoryUsage().setLimit(brokerBytes);
    broker.getSystemUsage().setSendFailIfNoSpace(Boolean.getBoolean("refuses"));
    broker.setDestinationPolicy(new PolicyMap());
    broker.getDestinationPolicy().setDefaultEntry(policy);
    broker.addConnector(url + "?allowLinkStealing=" + Boolean.getBoolean("steals"));
    broker.start();
    Connection connection = new ActiveMQConnectionFactory(url).createConnection();
    connection.start();
    session = connection.createSession(true, Session.SESSION_TRANSACTED);
    filler = connection.createSession(true, Session.SESSION_TRANSACTED);
  }

  private Object answer(String name, JsonNode call) throws Exception {
    ActiveMQQueue queue = new ActiveMQQueue(call.get("queue").asText());
    return switch (name) {
      case "put" -> put(queue, call.get("messages"), call.get("each").asInt());
      case "take" -> take(queue, call.get("count").asInt());
      case "depth" -> broker.getDestination(queue).getDestinationStatistics().getMessages().getCount();
      case "consumers" -> broker.getDestination(queue).getConsumers().size();
      case "held" -> broker.getDestination(queue).getConsumers().stream().mapToInt(one -> one.getInFlightSize()).sum();
      case "dispatched" -> broker.getDestination(queue).getDestinationStatistics().getDispatched().getCount();
      case "remove" -> region(queue).removeMessage(call.get("id").asText());
      case "remove_where" -> region(queue).removeMatchingMessages(call.get("selector").asText());
      case "fill" -> fill(queue, call.get("bytes").asInt());
      case "make_room" -> makeRoom();
      case "limit_store" -> limitStore(call.get("bytes").asLong());
      case "waiting" -> waiting(queue);
      case "begin_to_stop" -> beginToStop();
      default -> throw new IllegalArgumentException(name);
    };
  }

  private Queue region(ActiveMQQueue queue) {
    return (Queue) broker.getRegionBroker().getDestinationMap().get(queue);
  }

  /** What is not committed stays in the queue's memory. */
  private boolean fill(ActiveMQQueue queue, int bytes) throws JMSException {
    BytesMessage message = filler.createBytesMessage();
    message.writeBytes(new byte[bytes]);
    filler.createProducer(queue).send(message);
    // The send has no answer, but this has, and comes after it.
    filler.createTemporaryQueue();
    return region(queue).getMemoryUsage().isFull();
  }

  private boolean makeRoom() throws JMSException {
    filler.rollback();
    return true;
  }

  private boolean limitStore(long bytes) {
    broker.getSystemUsage().getStoreUsage().setLimit(bytes);
    return broker.getSystemUsage().getStoreUsage().isFull();
  }

  private int waiting(ActiveMQQueue queue) throws ReflectiveOperationException {
    var field = Queue.class.getDeclaredField("messagesWaitingForSpace");
    field.setAccessible(true);
    return ((Map<?, ?>) field.get(region(queue))).size();
  }

  /** An orderly stop closes the connections one by one. This one stays before the first. */
  private boolean beginToStop() throws InterruptedException {
    Semaphore begun = new Semaphore(0);
    broker.addService(new Service() {
      @Override
      public void start() {}

      @Override
      public void stop() throws InterruptedException {
        begun.release();
        Thread.sleep(Long.MAX_VALUE);
      }
    });
    Executors.newSingleThreadExecutor().submit(() -> {
      broker.stop();
      return null;
    });
    begun.acquire();
    return true;
  }

  private List<String> put(ActiveMQQueue queue, JsonNode messages, int each) throws JMSException {
    List<String> ids = new ArrayList<>();
    MessageProducer producer = session.createProducer(queue);
    for (JsonNode given : messages) {
      Message message = given.has("text") ? session.createTextMessage(given.get("text").asText())
          : given.has("bytes") ? session.createBytesMessage() : session.createMapMessage();
      if (message instanceof BytesMessage bytes) bytes.writeBytes(given.get("bytes").asText().getBytes(UTF_8));
      if (given.has("raw_text")) message = rawText(HexFormat.of().parseHex(given.get("raw_text").asText()));
      message.setJMSCorrelationID(given.path("correlation").textValue());
      message.setJMSType(given.path("type").textValue());
      for (var fields = given.path("properties").fields(); fields.hasNext(); ) {
        var field = fields.next();
        message.setObjectProperty(field.getKey(), Driver.JSON.convertValue(field.getValue(), Object.class));
      }
      for (var fields = given.path("longs").fields(); fields.hasNext(); ) {
        var field = fields.next();
        message.setLongProperty(field.getKey(), field.getValue().asLong());
      }
      producer.send(message, DeliveryMode.PERSISTENT, Message.DEFAULT_PRIORITY, given.path("life_ms").asLong());
      ids.add(message.getJMSMessageID());
      if (ids.size() % each == 0) session.commit();
    }
    session.commit();
    producer.close();
    return ids;
  }

  /** As the broker makes one of a STOMP frame, whatever its bytes. */
  private static Message rawText(byte[] bytes) {
    ActiveMQTextMessage message = new ActiveMQTextMessage();
    message.setContent(new ByteSequence(ByteBuffer.allocate(4 + bytes.length).putInt(bytes.length).put(bytes).array()));
    return message;
  }

  /** Fewer only after two minutes with none. */
  private List<Object> take(ActiveMQQueue queue, int count) throws JMSException {
    List<Object> taken = new ArrayList<>();
    MessageConsumer consumer = session.createConsumer(queue);
    for (Message message; taken.size() < count && (message = consumer.receive(120_000)) != null; ) {
      taken.add(view(message));
      // ActiveMQ stalls a transaction that takes thousands.
      if (taken.size() % 100 == 0) session.commit();
    }
    session.commit();
    consumer.close();
    return taken;
  }

  private static Map<String, Object> view(Message message) throws JMSException {
    Map<String, Object> properties = new HashMap<>();
    for (Enumeration<?> names = message.getPropertyNames(); names.hasMoreElements(); ) {
      String name = (String) names.nextElement();
      properties.put(name, message.getObjectProperty(name));
    }
    Map<String, Object> view = new HashMap<>(Map.of("properties", properties));
    try {
      if (message instanceof TextMessage text) view.put("text", text.getText());
    } catch (JMSException e) {
      ByteSequence raw = ((ActiveMQTextMessage) message).getContent();
      view.put("raw_text", HexFormat.of().formatHex(raw.data, raw.offset + 4, raw.offset + raw.length));
    }
    if (message instanceof BytesMessage binary) {
      byte[] bytes = new byte[(int) binary.getBodyLength()];
      binary.readBytes(bytes);
      view.put("bytes", new String(bytes, UTF_8));
    }
    if (message.getJMSCorrelationID() != null) view.put("correlation", message.getJMSCorrelationID());
    if (message.getJMSType() != null) view.put("type", message.getJMSType());
    if (message.getJMSExpiration() != 0) view.put("expiration", message.getJMSExpiration());
    return view;
  }
}

package org.relaymesh.jms;

import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.jms.ConnectionFactory;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageProducer;

/**
 * All that the bridge needs of ActiveMQ Classic's client, whatever a URL asks for. It goes by reflection, so that the
 * bridge builds and runs without ActiveMQ. journal/bridge-and-broker.md has the broker's side of each rule.
 */
final class ActiveMq {
  /** Makes a consumer that is given nothing, and is passed over even where all consumers are exclusive. */
  static final String IDLE = "?consumer.prefetchSize=0&consumer.exclusive=false&consumer.priority=-1";
  /**
   * The broker reorders what a dead consumer held unless the next can hold it all. So none may hold more than its
   * prefetch, as it would once a transaction had taken half of that.
   */
  private static final int PREFETCH = 2 * Outbound.MOST_MESSAGES + 100;
  private static final int SEND_TIMEOUT_MS = 2000;
  private static final Pattern FAILOVER = Pattern.compile("failover:(?://)?(?:\\((.*)\\)|([^?]*))/?(?:\\?(.*))?");
  /** Each of these is one connection to one broker, which fails when that does. */
  private static final Pattern DIRECT = Pattern.compile("(tcp|ssl|https?|(auto|nio|auto\\+nio)(\\+ssl)?)://.+");
  /** These cannot change which messages a consumer gets. */
  private static final Pattern NEEDLESS_OPTION =
      Pattern.compile("(consumer\\.(exclusive|prefetchSize|dispatchAsync|retroactive)=\\w*)?");

  private ActiveMq() {}

  static boolean made(ConnectionFactory factory) {
    for (Class<?> type = factory.getClass(); type != null; type = type.getSuperclass()) {
      if (type.getName().equals("org.apache.activemq.ActiveMQConnectionFactory")) return true;
    }
    return false;
  }

  /**
   * The brokers of the factory's URL. The bridge goes through a {@code failover:} list by itself, since that transport
   * would carry a transaction over to a connection that may no longer have the queue's head.
   */
  static List<String> brokersOf(ConnectionFactory factory) {
    String url = (String) call(factory, "getBrokerURL");
    Matcher failover = FAILOVER.matcher(url);
    List<String> brokers = new ArrayList<>(List.of(url));
    if (failover.matches()) {
      brokers = new ArrayList<>(List.of(failover.group(failover.group(1) == null ? 2 : 1).split(",(?=[\\w+]+:)")));
      for (String option : (failover.group(3) == null ? "" : failover.group(3)).split("&")) {
        if (option.startsWith("updateURIsURL=")) {
          throw new IllegalArgumentException("`broker` has updateURIsURL. List the brokers in failover:(...) instead");
        }
        if (!option.startsWith("nested.")) continue;
        brokers.replaceAll(broker -> broker + (broker.contains("?") ? "&" : "?") + option.replaceFirst("nested.", ""));
      }
    }
    for (String broker : brokers) {
      if (DIRECT.matcher(broker).matches()) continue;
      throw new IllegalArgumentException("`broker` has the transport " + broker.replaceFirst(":.*", ":")
          + " which could lose or reorder messages. Give tcp:// or ssl://, or a failover:(...) list of those");
    }
    return brokers;
  }

  /** The name without its options. It refuses one that is not just one whole queue. */
  static String plainName(String key, String queue) {
    String[] parts = queue.split("\\?", 2);
    if (parts[0].isBlank() || parts[0].matches(".*[,*>].*")) {
      throw new IllegalArgumentException("`" + key + "` must name one queue, and no list or wildcard: " + queue);
    }
    for (String option : (parts.length == 1 ? "" : parts[1]).split("&")) {
      if (NEEDLESS_OPTION.matcher(option).matches()) continue;
      throw new IllegalArgumentException("`" + key + "` has the option " + option + ". Leave it out, since the bridge"
          + " must have the whole queue in order");
    }
    return parts[0].strip();
  }

  /** For the factory's next connection. {@code clientId} may be null. */
  static void prepare(ConnectionFactory factory, String url, String clientId) {
    set(factory, "BrokerURL", String.class, url);
    set(factory, "ClientID", String.class, clientId);
    // The broker puts a send to a full queue aside. It drops that in silence if the commit comes first.
    set(factory, "AlwaysSyncSend", boolean.class, true);
    set(factory, "ProducerWindowSize", int.class, 0);
    set(factory, "SendTimeout", int.class, SEND_TIMEOUT_MS);
    set(factory, "ConnectResponseTimeout", int.class, 30_000);
    set(factory, "CloseTimeout", int.class, 5_000);
    // A message with no timestamp gets no expiry.
    set(factory, "DisableTimeStampsByDefault", boolean.class, false);
    set(factory, "ExclusiveConsumer", boolean.class, true);
    // By default, a message that seven killed bridges had held would go to the dead letters.
    set(call(factory, "getRedeliveryPolicy"), "MaximumRedeliveries", int.class, -1);
    set(call(factory, "getPrefetchPolicy"), "QueuePrefetch", int.class, PREFETCH);
    // With any of these, the client acknowledges messages outside a round's count, which extends the prefetch.
    for (String name : List.of("ConsumerExpiryCheckEnabled", "TransactedIndividualAck", "NonBlockingRedelivery",
        "MessagePrioritySupported")) {
      set(factory, name, boolean.class, false);
    }
  }

  /** For the producer's next sends. Another broker's producer is left as it is. */
  static void limitWait(MessageProducer producer, boolean isLimited) {
    if (!producer.getClass().getName().equals("org.apache.activemq.ActiveMQMessageProducer")) return;
    set(producer, "SendTimeout", int.class, isLimited ? SEND_TIMEOUT_MS : 0);
  }

  static boolean isTimeout(JMSException e) {
    return e.getCause() != null && e.getCause().getClass().getSimpleName().equals("RequestTimedOutIOException");
  }

  /** What it takes of the broker's memory, or 0 if it is another broker's. */
  static long sizeOf(Message message) {
    return owns(message) ? (Integer) call(message, "getSize") : 0;
  }

  /** By the broker's clock. Another broker gives only the producer's, or 0. */
  static long arrivalOf(Message message) throws JMSException {
    return owns(message) ? (Long) call(message, "getBrokerInTime") : message.getJMSTimestamp();
  }

  /** How far the broker's clock is ahead of ours, by a message that has just come. */
  static long clockLeadAt(Message message) {
    return owns(message) ? (Long) call(message, "getBrokerOutTime") - System.currentTimeMillis() : 0;
  }

  private static boolean owns(Message message) {
    return message.getClass().getName().startsWith("org.apache.activemq.command.");
  }

  private static Object call(Object target, String method) {
    try {
      return target.getClass().getMethod(method).invoke(target);
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  private static void set(Object target, String name, Class<?> type, Object value) {
    try {
      target.getClass().getMethod("set" + name, type).invoke(target, value);
    } catch (ReflectiveOperationException e) {
      throw unsupported(e);
    }
  }

  private static RuntimeException unsupported(ReflectiveOperationException e) {
    if (e instanceof InvocationTargetException && e.getCause() instanceof IllegalArgumentException wrong) return wrong;
    return new IllegalStateException("this release of ActiveMQ is not supported", e);
  }
}

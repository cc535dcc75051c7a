package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Hashtable;
import java.util.List;
import java.util.UUID;
import javax.jms.ConnectionFactory;
import javax.jms.InvalidClientIDException;
import javax.jms.JMSException;
import javax.jms.JMSSecurityException;
import javax.jms.Session;
import javax.naming.InitialContext;
import javax.naming.NamingException;

/**
 * A JMS broker and its standbys. The bridge needs what JMS leaves to each broker: a queue that serves one consumer at a
 * time, from its head, with no limit on redeliveries. It sees to that with ActiveMQ Classic. For any other, the staff
 * must vouch.
 */
final class Broker {
  private static final System.Logger LOG = System.getLogger(Broker.class.getName());
  private static final long STANDBY_POLL_MS = 1000;
  private static final int MOST_PROBES = 12;

  private final ConnectionFactory factory;
  private final boolean isActiveMq;
  private final String user;
  private final String password;
  private final List<String> urls;
  /** The URL that answered last. */
  private int current;

  Broker(Hashtable<String, String> jndi, String factoryName, String user, String password, boolean queuesAreExclusive)
      throws NamingException {
    this.factory = (ConnectionFactory) new InitialContext(jndi).lookup(factoryName);
    this.isActiveMq = ActiveMq.made(factory);
    this.user = user;
    this.password = password;
    this.urls = isActiveMq ? ActiveMq.brokersOf(factory) : List.of("");
    if (!isActiveMq && !queuesAreExclusive) {
      throw new IllegalArgumentException("this broker is not ActiveMQ Classic. Make the queues that the bridge reads"
          + " exclusive, with no limit on redeliveries, and then set `queues_are_exclusive = true`");
    }
  }

  /** The queue that the setting {@code key} names, as the bridge will use it. */
  String queueName(String key, String given) {
    return isActiveMq ? ActiveMq.plainName(key, given) : given;
  }

  /**
   * Waits until no other bridge reads that queue. ActiveMQ hands a queue to the next consumer before it has undone the
   * last one's work, and so not from its head. But it frees a client id only afterwards, which makes that the lock.
   * {@code what} names for the log all that goes with the queue.
   */
  Link connectAsReaderOf(String queue, String what) throws IOException, InterruptedException, JMSException {
    if (isActiveMq) checkClientIdsAreLocks();
    Link reader = tryAsReaderOf(queue);
    if (reader != null) return reader;
    try (Link standby = connect(null)) {
      // So a spare that may not read the queue fails now and not in an outage, and the broker's console shows it.
      standby.use(() -> {
        Session session = standby.transacted();
        session.createConsumer(session.createQueue(queue + ActiveMq.IDLE));
      });
      LOG.log(Level.INFO, () -> "standing by, since another connection has " + what);
      while (reader == null) {
        Thread.sleep(STANDBY_POLL_MS);
        standby.check();
        reader = tryAsReaderOf(queue);
      }
      reader.noteStandingBy();
      return reader;
    }
  }

  /** A broker that gives one id to many connections in a row has taken it from them. One might just have been reset. */
  private void checkClientIdsAreLocks() throws JMSException {
    String clientId = "relaymesh-probe:" + UUID.randomUUID();
    List<Link> links = new ArrayList<>();
    try {
      while (links.size() < MOST_PROBES) links.add(connect(clientId));
    } catch (InvalidClientIDException asItMust) {
      return;
    } finally {
      links.forEach(Link::close);
    }
    throw new IllegalArgumentException("`broker` lets a connection take another's client id, so two bridges could read"
        + " one queue. Give a connector that has allowLinkStealing=false");
  }

  /** Null if another has it. */
  private Link tryAsReaderOf(String queue) throws JMSException {
    try {
      return connect("relaymesh:" + queue);
    } catch (InvalidClientIDException taken) {
      if (!isActiveMq) throw taken;
      return null;
    }
  }

  private Link connect(String clientId) throws JMSException {
    for (int left = urls.size(); ; current = (current + 1) % urls.size()) {
      try {
        if (isActiveMq) ActiveMq.prepare(factory, urls.get(current), clientId);
        return Link.over(user.isEmpty() ? factory.createConnection() : factory.createConnection(user, password));
      } catch (InvalidClientIDException | JMSSecurityException answered) {
        throw answered;
      } catch (JMSException e) {
        if (e.getCause() instanceof IllegalArgumentException wrong) {
          throw new IllegalArgumentException("`broker`: " + wrong.getMessage(), e);
        }
        if (--left == 0) throw e;
      }
    }
  }
}

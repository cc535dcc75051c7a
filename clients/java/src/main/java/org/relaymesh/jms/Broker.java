package org.relaymesh.jms;

import java.util.Hashtable;
import javax.jms.Connection;
import javax.jms.ConnectionFactory;
import javax.jms.JMSException;
import javax.jms.MessageConsumer;
import javax.jms.Session;
import javax.naming.InitialContext;
import javax.naming.NamingException;

/**
 * A JMS broker. The bridge needs two things that JMS leaves to each broker: a queue that serves one consumer at a time,
 * and no limit on redeliveries. It asks ActiveMQ Classic for both. For any other, the staff must vouch.
 */
final class Broker {
  private final Hashtable<String, String> jndi;
  private final String factoryName;
  private final String user;
  private final String password;
  private final boolean queuesAreExclusive;

  Broker(Hashtable<String, String> jndi, String factoryName, String user, String password, boolean queuesAreExclusive) {
    this.jndi = jndi;
    this.factoryName = factoryName;
    this.user = user;
    this.password = password;
    this.queuesAreExclusive = queuesAreExclusive;
  }

  Link connect() throws JMSException, NamingException {
    ConnectionFactory factory = (ConnectionFactory) new InitialContext(jndi).lookup(factoryName);
    Link link = new Link(user.isEmpty() ? factory.createConnection() : factory.createConnection(user, password));
    try {
      if (link.connection.getClass().getName().equals("org.apache.activemq.ActiveMQConnection")) {
        prepareActiveMq(link.connection);
      } else if (!queuesAreExclusive) {
        throw new IllegalArgumentException("this broker is not ActiveMQ Classic. Make the queues that the bridge reads"
            + " exclusive, with no limit on redeliveries, and then set `queues_are_exclusive = true`");
      }
      link.connection.start();
      return link;
    } catch (JMSException | RuntimeException e) {
      link.close();
      throw e;
    }
  }

  /** Closing it undoes whatever is not committed. */
  record Link(Connection connection) implements AutoCloseable {
    Session transacted() throws JMSException {
      return connection.createSession(true, Session.SESSION_TRANSACTED);
    }

    static MessageConsumer consumer(Session session, String queue) throws JMSException {
      return session.createConsumer(session.createQueue(queue));
    }

    @Override
    public void close() throws JMSException {
      connection.close();
    }
  }

  /** By reflection, so that the bridge builds and runs without ActiveMQ. */
  private static void prepareActiveMq(Connection connection) {
    try {
      connection.getClass().getMethod("setExclusiveConsumer", boolean.class).invoke(connection, true);
      // By default, a message that seven killed bridges had held would go to the dead letters.
      Object policy = connection.getClass().getMethod("getRedeliveryPolicy").invoke(connection);
      policy.getClass().getMethod("setMaximumRedeliveries", int.class).invoke(policy, -1);
      // ActiveMQ reorders what a dead consumer held unless the next can hold it all. So none may hold more than its
      // prefetch, as it would once a transaction had taken half of that.
      Object prefetch = connection.getClass().getMethod("getPrefetchPolicy").invoke(connection);
      prefetch.getClass().getMethod("setQueuePrefetch", int.class).invoke(prefetch, 2 * Outbound.MOST_MESSAGES + 100);
      // Messages that the client passes over as expired count towards that half too, and no round would count them.
      connection.getClass().getMethod("setConsumerExpiryCheckEnabled", boolean.class).invoke(connection, false);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of ActiveMQ is not supported", e);
    }
  }
}

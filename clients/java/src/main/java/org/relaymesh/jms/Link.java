package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import javax.jms.Connection;
import javax.jms.JMSException;
import javax.jms.Session;

/** One connection to the broker. Closing it undoes whatever is not committed. */
final class Link implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Link.class.getName());

  private final Connection connection;
  private boolean hasStoodBy;
  private volatile JMSException failure;

  private Link(Connection connection) {
    this.connection = connection;
  }

  /** Starts the connection, or closes it. */
  static Link over(Connection connection) throws JMSException {
    Link link = new Link(connection);
    try {
      connection.setExceptionListener(e -> link.failure = e);
      connection.start();
      return link;
    } catch (JMSException | RuntimeException e) {
      link.close();
      throw e;
    }
  }

  void noteStandingBy() {
    hasStoodBy = true;
  }

  /** Whether another bridge had the queue when this one first asked. */
  boolean hasStoodBy() {
    return hasStoodBy;
  }

  Session transacted() throws JMSException {
    return connection.createSession(true, Session.SESSION_TRANSACTED);
  }

  /** Fails if the connection is known to be lost. It makes no request. */
  void check() throws JMSException {
    if (failure != null) throw failure;
  }

  interface Use {
    void run() throws IOException, InterruptedException, JMSException;
  }

  /** ActiveMQ's client takes a lost connection's sessions apart while they are in use, and may then throw anything. */
  void use(Use use) throws IOException, InterruptedException, JMSException {
    try {
      use.run();
    } catch (RuntimeException e) {
      check();
      throw e;
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (JMSException e) {
      LOG.log(Level.DEBUG, "the broker was not told of the close", e);
    }
  }
}

package org.relaymesh.jms;

import java.util.Optional;
import java.util.UUID;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageConsumer;
import javax.jms.MessageProducer;
import javax.jms.Queue;
import javax.jms.Session;
import org.relaymesh.GatewayException;
import org.relaymesh.Lease;
import org.relaymesh.Position;

/**
 * The reader's position, as one message in a queue of its own. Each transaction that delivers batches also takes that
 * message and puts the next, so they commit together, and only one bridge can move on from any position.
 *
 * <p>JMS cannot say that a queue is empty: a paused bridge may hold the message. So a bridge puts a marker in the
 * queue, and reads up to it.
 */
final class PositionQueue {
  private final Session session;
  private final Session markers;
  private final Queue queue;
  private final MessageConsumer consumer;
  private final MessageProducer producer;
  private final Lease lease;
  private Position latest;

  PositionQueue(Broker.Link link, Session session, String name, Lease lease) throws JMSException {
    this.session = session;
    this.markers = link.transacted();
    this.queue = session.createQueue(name);
    this.consumer = Broker.Link.consumer(session, name);
    this.producer = session.createProducer(queue);
    this.lease = lease;
  }

  /** Waits until the broker serves this bridge alone. It is empty if no bridge has committed a position. */
  Optional<Position> take() throws JMSException, GatewayException {
    // The first marker shows that the last bridge has gone. But that one may have committed behind it.
    readToMarker();
    readToMarker();
    return Optional.ofNullable(latest);
  }

  /** Commits the session, and then holds the new position for the next commit. */
  void commit(Position position) throws JMSException, GatewayException {
    String mark = UUID.randomUUID().toString();
    Message message = marked(session, mark);
    message.setLongProperty("seq", position.seq());
    message.setStringProperty("chain", position.chain());
    producer.send(message);
    session.commit();
    // A connection that fails over unseen may lose the queue to another bridge, which then takes this message.
    if (!readTo(mark, 30)) throw new JMSException("the position did not come back from " + queue.getQueueName());
    if (!position.equals(latest)) throw new JMSException("another bridge has moved the position");
  }

  private void readToMarker() throws JMSException, GatewayException {
    for (int seconds = 1; ; seconds = Math.min(2 * seconds, 16)) {
      String mark = UUID.randomUUID().toString();
      MessageProducer marking = markers.createProducer(queue);
      marking.send(marked(markers, mark));
      markers.commit();
      marking.close();
      if (readTo(mark, seconds)) return;
    }
  }

  /** False after so many seconds with no message. */
  private boolean readTo(String mark, int seconds) throws JMSException, GatewayException {
    for (int silent = 0; silent < seconds; ) {
      Message message = consumer.receive(1000);
      if (message == null) {
        lease.check();
        ++silent;
        continue;
      }
      if (message.propertyExists("seq") && (latest == null || message.getLongProperty("seq") >= latest.seq())) {
        latest = new Position(message.getLongProperty("seq"), message.getStringProperty("chain"));
      }
      if (mark.equals(message.getStringProperty("mark"))) return true;
    }
    return false;
  }

  private static Message marked(Session session, String mark) throws JMSException {
    Message message = session.createMessage();
    message.setStringProperty("mark", mark);
    return message;
  }
}

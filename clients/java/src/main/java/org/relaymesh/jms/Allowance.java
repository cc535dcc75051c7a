package org.relaymesh.jms;

import java.time.Duration;
import javax.jms.DeliveryMode;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageProducer;
import javax.jms.ResourceAllocationException;

/**
 * How much one transaction may send. What it has sent takes the broker's memory until the commit, so a transaction that
 * waits for room may be waiting for itself. No broker tells its limits, so the bridge learns them from refusals.
 */
final class Allowance {
  /** What ActiveMQ counts for a message beside its body and properties. */
  static final int MESSAGE_BYTES = 1024;
  private static final long MOST_BYTES = 6 << 20;
  /** A try at more costs about three seconds if it fails. */
  private static final Duration AFTER_SHRINKING = Duration.ofSeconds(60);
  private static final Duration AFTER_GROWING = Duration.ofSeconds(1);

  private long bytes = MOST_BYTES;
  private long growsAt = System.nanoTime();
  private long sentBytes;

  /** A transaction may always have one message. */
  long bytes() {
    return bytes;
  }

  void begin() {
    sentBytes = 0;
    if (System.nanoTime() - growsAt > 0) resize(Math.min(2 * bytes, MOST_BYTES), AFTER_GROWING);
  }

  /** After a failure the transaction must be undone, since the broker may still act on the send. */
  void send(MessageProducer producer, Message message, long size, long timeToLive) throws JMSException {
    // The first can only be waiting for others. And ActiveMQ keeps each send that was given up, until there is room.
    ActiveMq.limitWait(producer, sentBytes > 0);
    try {
      producer.send(message, DeliveryMode.PERSISTENT, Message.DEFAULT_PRIORITY, timeToLive);
    } catch (JMSException e) {
      if (!(e instanceof ResourceAllocationException) && !ActiveMq.isTimeout(e)) throw e;
      // The floor keeps one pause of the broker from making the transactions tiny.
      if (sentBytes > 0) resize(Math.max(sentBytes / 2, bytes / 16), AFTER_SHRINKING);
      throw new JMSException("the broker had no room in time for a message to " + producer.getDestination()
          + ". A transaction may now have " + bytes + " bytes");
    }
    sentBytes += size;
  }

  private void resize(long size, Duration lasting) {
    bytes = Math.max(size, MESSAGE_BYTES);
    growsAt = System.nanoTime() + lasting.toNanos();
  }
}

package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.jms.DeliveryMode;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageProducer;
import javax.jms.Session;
import org.relaymesh.Delivery;
import org.relaymesh.GatewayException;
import org.relaymesh.Inbox;
import org.relaymesh.Lease;
import org.relaymesh.Position;

/** Puts the peer's batches in a queue, in one transaction with the position, and only then collects them. */
final class Inbound implements Bridge.Direction {
  private static final System.Logger LOG = System.getLogger(Inbound.class.getName());
  /** A bridge that has lost its lease frees the position within this. */
  private static final Duration POLL = Duration.ofSeconds(1);

  private final Settings settings;
  private final Inbox inbox;
  private boolean again;

  Inbound(Settings settings, boolean again) {
    this.settings = settings;
    this.inbox = settings.gateway().inbox(settings.peer(), settings.channel());
    this.again = again;
  }

  @Override
  public void run(Broker.Link link) throws IOException, InterruptedException, JMSException {
    try (Lease lease = inbox.lease(settings.name(), settings.leaseTerm())) {
      Session session = link.transacted();
      MessageProducer queue = session.createProducer(session.createQueue(settings.queue()));
      PositionQueue positions = new PositionQueue(link, session, settings.positionQueue(), lease);
      Position at = start(positions.take(), lease);
      positions.commit(at);
      lease.collect(at);
      while (true) {
        List<Delivery> deliveries = inbox.read(at, POLL, settings.maxBytes());
        lease.check();
        if (deliveries.isEmpty()) continue;
        at = deliveries.get(deliveries.size() - 1).position();
        lease.claim(at);
        for (Delivery delivery : deliveries) {
          if (delivery.stopped()) {
            LOG.log(Level.INFO, () -> "batch " + delivery.position().seq() + " was stopped, and is left out");
          } else {
            queue.send(Messages.toMessage(delivery, settings.peer(), session), DeliveryMode.PERSISTENT,
                Message.DEFAULT_PRIORITY, Messages.timeToLive(delivery));
          }
        }
        positions.commit(at);
        lease.collect(at);
      }
    }
  }

  private Position start(Optional<Position> saved, Lease lease) throws IOException, InterruptedException {
    Position start = saved.isPresent() ? saved.get() : lease.start(again);
    long collected = inbox.collectedThrough();
    if (collected > start.seq() && !again) {
      throw new GatewayException(GatewayException.NEEDS_DECISION, "batches " + (start.seq() + 1) + " to " + collected
          + " are collected, but are past the position in " + settings.positionQueue() + ". Empty that to skip them");
    }
    again &= collected > start.seq();
    return start;
  }
}

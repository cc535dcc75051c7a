package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageConsumer;
import javax.jms.MessageProducer;
import javax.jms.Session;
import org.relaymesh.Batch;
import org.relaymesh.Outbox;
import org.relaymesh.Outcome;

/**
 * Sends a queue's messages to the peer. They leave the queue only once they have receipts, so the queue is the
 * position. A message's id is its batch's, so one that is redelivered crosses once. Only one bridge at a time gets
 * messages, always from the queue's head, so even one that wakes from a pause offers them in order.
 */
final class Outbound implements Bridge.Direction {
  private static final System.Logger LOG = System.getLogger(Outbound.class.getName());
  static final int MOST_MESSAGES = 1000;
  private static final int MOST_BYTES = 3 << 20;
  /** A round takes the messages that follow within this of each other, up to {@code LONGEST_GATHERING_NS}. */
  private static final long GAP_MS = 2;
  private static final long LONGEST_GATHERING_NS = 100_000_000;
  private static final Outcome.Refused EXPIRED = new Outcome.Refused("expired",
      "it expired before its turn. An earlier try may have sent it: `relaymesh trace` tells, by its id");

  private final Settings settings;
  private final Outbox outbox;
  private boolean again;

  Outbound(Settings settings, boolean again) {
    this.settings = settings;
    this.outbox = settings.gateway().outbox(settings.peer(), settings.channel());
    this.again = again;
  }

  @Override
  public void run(Broker.Link link) throws IOException, InterruptedException, JMSException {
    Session session = link.transacted();
    MessageConsumer queue = Broker.Link.consumer(session, settings.queue());
    MessageProducer failed = session.createProducer(null);
    while (true) {
      Message first = queue.receive(1000);
      if (first == null) continue;
      List<Message> messages = new ArrayList<>();
      List<Batch> batches = new ArrayList<>();
      long end = System.nanoTime() + LONGEST_GATHERING_NS;
      long bytes = 0;
      int taken = 0;
      for (Message message = first; message != null; ) {
        try {
          if (message.getJMSExpiration() > 0 && message.getJMSExpiration() < System.currentTimeMillis()) {
            fail(session, failed, message, EXPIRED);
          } else {
            Batch batch = Messages.toBatch(message, settings.stoppable());
            batches.add(again ? batch.peerLacksIt() : message.getJMSRedelivered() ? batch.triedBefore() : batch);
            messages.add(message);
            bytes += batch.size();
          }
        } catch (IllegalArgumentException e) {
          fail(session, failed, message, new Outcome.Refused("unfit", e.getMessage()));
        }
        boolean hasRoom = ++taken < MOST_MESSAGES && bytes < MOST_BYTES && System.nanoTime() - end < 0;
        message = hasRoom ? queue.receive(GAP_MS) : null;
      }
      List<Outcome> outcomes = outbox.send(batches);
      for (int i = 0; i < outcomes.size(); ++i) {
        Outcome outcome = outcomes.get(i);
        // It may have gone with other details, as before `stoppable` was changed. A replay would then double it.
        if (outcome instanceof Outcome.Refused refused && refused.code().equals("id_conflict")) {
          outcome = outbox.outcomeOf(batches.get(i));
        }
        if (outcome instanceof Outcome.Refused refused) fail(session, failed, messages.get(i), refused);
        if (outcome instanceof Outcome.Stopped stopped) {
          String code = stopped.inDoubt() ? "stopped_in_doubt" : "void";
          fail(session, failed, messages.get(i), new Outcome.Refused(code, stopped.proof()));
        }
      }
      session.commit();
      again &= first.getJMSRedelivered();
    }
  }

  private void fail(Session session, MessageProducer producer, Message message, Outcome.Refused why)
      throws JMSException {
    LOG.log(Level.WARNING, "{0} goes to {1}: {2}", message.getJMSMessageID(), settings.failedQueue(), why.code());
    Messages.markFailed(message, why.code(), why.message());
    producer.send(session.createQueue(settings.failedQueue()), message);
  }
}

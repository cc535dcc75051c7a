package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageConsumer;
import javax.jms.MessageProducer;
import javax.jms.Session;
import org.relaymesh.Batch;
import org.relaymesh.GatewayException;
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
  private static final int MOST_BYTES = 4 << 20;
  /** A round takes the messages that follow within this of each other, up to {@code LONGEST_GATHERING_NS}. */
  private static final long GAP_MS = 2;
  private static final long LONGEST_GATHERING_NS = 100_000_000;
  private static final Executor AFTER_LONG_WAIT = CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS);
  private static final Outcome.Refused EXPIRED = new Outcome.Refused("expired",
      "it expired before its turn. An earlier try may have sent it: `relaymesh trace` tells, by its id");

  private final Settings settings;
  private final Outbox outbox;
  private final EarlierTries earlier;
  private final Allowance allowance = new Allowance();

  Outbound(Settings settings, Again again) {
    this.settings = settings;
    this.outbox = settings.gateway().outbox(settings.peer(), settings.channel());
    this.earlier = new EarlierTries("relaymesh.asked." + settings.queue(), settings.name(), again);
  }

  @Override
  public Link connect() throws IOException, InterruptedException, JMSException {
    return settings.broker().connectAsReaderOf(settings.queue(), settings.queue());
  }

  @Override
  public void run(Link link) throws IOException, InterruptedException, JMSException {
    earlier.begin(link);
    Session session = link.transacted();
    MessageConsumer queue = session.createConsumer(session.createQueue(settings.queue()));
    LOG.log(Level.INFO, "sending from {0}", settings.queue());
    while (true) {
      Message first = queue.receive(1000);
      link.check();
      if (first == null) continue;
      Round round = new Round(session);
      round.gather(first, queue);
      try {
        round.send();
      } catch (GatewayException e) {
        if (e.code().equals(GatewayException.NEEDS_DECISION)) earlier.ask(link, e);
        throw e;
      }
      round.commit();
    }
  }

  /** One transaction. Any of its messages may have to be set aside, so all count against the allowance. */
  private final class Round {
    private final Session session;
    private final List<Message> messages = new ArrayList<>();
    private final List<Batch> batches = new ArrayList<>();
    /** Made at the first need, since the bridge may have no right to that queue until then. */
    private MessageProducer failed;

    Round(Session session) {
      this.session = session;
      allowance.begin();
    }

    void gather(Message first, MessageConsumer queue) throws JMSException {
      long end = System.nanoTime() + LONGEST_GATHERING_NS;
      long room = Math.min(MOST_BYTES, allowance.bytes());
      int taken = 0;
      for (Message message = first; message != null; ) {
        earlier.received(message);
        room -= Math.max(ActiveMq.sizeOf(message), Allowance.MESSAGE_BYTES + take(message));
        boolean hasRoom = ++taken < MOST_MESSAGES && room > 0 && System.nanoTime() - end < 0;
        message = hasRoom ? queue.receive(GAP_MS) : null;
      }
    }

    /** Gives the size of its body, if it can be read. */
    private long take(Message message) throws JMSException {
      Batch batch;
      try {
        batch = Messages.toBatch(message, settings.stoppable());
      } catch (JMSException | RuntimeException e) {
        // If the cause is the connection and not the message, this is never committed.
        String reason = e instanceof IllegalArgumentException ? e.getMessage() : "it cannot be read: " + e;
        setAside(message, new Outcome.Refused("unfit", reason));
        return 0;
      }
      if (message.getJMSExpiration() > 0 && message.getJMSExpiration() < System.currentTimeMillis()) {
        setAside(message, EXPIRED);
      } else {
        batches.add(earlier.marked(batch, message));
        messages.add(message);
      }
      return batch.size();
    }

    void send() throws IOException, InterruptedException, JMSException {
      List<Outcome> outcomes = outbox.send(batches);
      for (int i = 0; i < outcomes.size(); ++i) {
        Outcome outcome = outcomes.get(i);
        // It may have gone with other details, as before `stoppable` was changed. A replay would then double it.
        if (outcome instanceof Outcome.Refused refused && refused.code().equals("id_conflict")) {
          outcome = outbox.outcomeOf(batches.get(i));
        }
        if (outcome instanceof Outcome.Refused refused) setAside(messages.get(i), refused);
        if (outcome instanceof Outcome.Stopped stopped) {
          String code = stopped.inDoubt() ? "stopped_in_doubt" : "void";
          setAside(messages.get(i), new Outcome.Refused(code, stopped.proof()));
        }
      }
      earlier.decided(batches);
    }

    void commit() throws JMSException {
      session.commit();
      if (failed != null) failed.close();
    }

    private void setAside(Message message, Outcome.Refused why) throws JMSException {
      LOG.log(Level.WARNING, "{0} goes to {1}: {2}", message.getJMSMessageID(), settings.failedQueue(), why.code());
      if (failed == null) failed = session.createProducer(session.createQueue(settings.failedQueue()));
      long size = Math.max(ActiveMq.sizeOf(message), Allowance.MESSAGE_BYTES);
      Messages.markFailed(message, why.code(), why.message());
      CompletableFuture<Void> warning = CompletableFuture.runAsync(this::warnOfNoRoom, AFTER_LONG_WAIT);
      try {
        allowance.send(failed, message, size, Message.DEFAULT_TIME_TO_LIVE);
      } finally {
        warning.cancel(false);
      }
    }

    /** The room may be held by the queue that only this bridge drains. */
    private void warnOfNoRoom() {
      LOG.log(Level.WARNING, "nothing crosses until the broker takes that message for {0}. If its store is full, raise"
          + " its storeUsage", settings.failedQueue());
    }
  }
}

package org.relaymesh.jms;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import javax.jms.JMSException;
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
  /** A bridge that has lost its lease or its broker gives up the other within this. */
  private static final Duration POLL = Duration.ofSeconds(1);
  /** How long it keeps the position from its spares while the gateway does not serve it. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Settings settings;
  private final Inbox inbox;
  private final Allowance allowance = new Allowance();
  private Again again;

  Inbound(Settings settings, Again again) {
    this.settings = settings;
    this.inbox = settings.gateway().withPatience(PATIENCE).inbox(settings.peer(), settings.channel());
    this.again = again;
  }

  @Override
  public Link connect() throws IOException, InterruptedException, JMSException {
    // A bridge with no way to the gateway must leave the position to one that has.
    settings.gateway().inbox(settings.peer(), settings.channel()).collectedThrough();
    return settings.broker().connectAsReaderOf(settings.positionQueue(),
        "the position in " + settings.positionQueue() + " and its lease");
  }

  @Override
  public void run(Link link) throws IOException, InterruptedException, JMSException {
    again = again.after(link);
    Session session = link.transacted();
    MessageProducer queue = session.createProducer(session.createQueue(settings.queue()));
    NoteQueue notes = new NoteQueue(link, session, settings.positionQueue());
    Bookmark mark = new Bookmark(notes.take(), settings.name());
    notes.commit(mark.toNote());
    try (Lease lease = inbox.lease(mark.collector, settings.leaseTerm())) {
      String doubt = settle(mark, lease);
      // This fails if another bridge has had the position meanwhile, which would make the doubt a false one.
      notes.commit(mark.toNote());
      again = again.spent();
      if (doubt != null) throw new GatewayException(GatewayException.NEEDS_DECISION, doubt);
      LOG.log(Level.INFO, "delivering to {0} after batch {1,number,#}", settings.queue(), mark.position.seq());
      lease.collect(mark.position);
      while (true) {
        List<Delivery> read = inbox.read(mark.position, POLL, settings.maxBytes());
        lease.check();
        link.check();
        while (!read.isEmpty()) {
          allowance.begin();
          List<Delivery> some = firstTransaction(read);
          read = read.subList(some.size(), read.size());
          claim(some.get(some.size() - 1).position(), mark, notes, lease);
          notes.commit(mark.toNote(), () -> deliver(some, session, queue));
          lease.collect(mark.position);
        }
      }
    }
  }

  /** The stamp is saved first, so that only a broker that has gone back can fail to know it. */
  private static void claim(Position through, Bookmark mark, NoteQueue notes, Lease lease)
      throws IOException, InterruptedException, JMSException {
    mark.drawStamp();
    notes.commit(mark.toNote());
    lease.claim(through, mark.nextStamp);
    mark.stamp = mark.nextStamp;
    mark.position = through;
  }

  private List<Delivery> firstTransaction(List<Delivery> read) {
    int count = 1;
    for (long bytes = sizeOf(read.get(0)); count < read.size(); ++count) {
      bytes += sizeOf(read.get(count));
      if (bytes > allowance.bytes()) break;
    }
    return read.subList(0, count);
  }

  private static long sizeOf(Delivery delivery) {
    long size = Allowance.MESSAGE_BYTES + (delivery.stopped() ? 0 : delivery.bytes().length);
    for (var property : delivery.properties().entrySet()) {
      size += property.getKey().length() + property.getValue().length();
    }
    return size;
  }

  private void deliver(List<Delivery> deliveries, Session session, MessageProducer queue) throws JMSException {
    for (Delivery delivery : deliveries) {
      if (delivery.stopped()) {
        LOG.log(Level.INFO, () -> "batch " + delivery.position().seq() + " was stopped, and is left out");
      } else {
        allowance.send(queue, Messages.toMessage(delivery, settings.peer(), session), sizeOf(delivery),
            Messages.timeToLive(delivery));
      }
    }
  }

  /** Makes the bookmark ready to go on from, or gives what to tell the staff. */
  private String settle(Bookmark mark, Lease lease) throws IOException, InterruptedException {
    Lease.Grant grant = lease.grant();
    long collected = inbox.collectedThrough();
    Position start = mark.position;
    if (start == null || haveStaffCollected(mark, collected, grant)) start = lease.start(true);
    if (mark.position != null) mark.position = start;

    long doubted = mark.position == null ? lease.doubtedThrough() : 0;
    if (collected > mark.clearedThrough) doubted = Math.max(doubted, collected);
    if (grant.othersStamp() != mark.clearedStamp) doubted = Math.max(doubted, grant.othersThrough());
    if (grant.claimedStamp() != mark.stamp && grant.claimedStamp() != mark.nextStamp) {
      doubted = Math.max(doubted, grant.claimedThrough());
    }
    if (doubted > start.seq()) {
      var question =
          new Bookmark.Question(settings.name(), doubted, collected, grant.othersStamp(), grant.claimedStamp());
      if (again == Again.NOT_GIVEN) mark.question = question;
      if (again != Again.READY || !covers(mark.question, question, start)) return describe(question, start);
      mark.clearedStamp = grant.othersStamp();
      mark.clearedThrough = collected;
    }
    mark.position = start;
    mark.stamp = grant.claimedStamp();
    mark.question = null;
    return null;
  }

  /**
   * They answer a question about uncollected batches by collecting those that the bank has. A new stamp shows that a
   * bridge has claimed since, for a broker that has then gone back.
   */
  private static boolean haveStaffCollected(Bookmark mark, long collected, Lease.Grant grant) {
    return mark.question != null && grant.claimedStamp() == mark.question.claimedStamp()
        && mark.question.collected() <= mark.position.seq()
        && mark.position.seq() < collected && collected <= mark.question.through();
  }

  private static boolean covers(Bookmark.Question asked, Bookmark.Question now, Position start) {
    return asked != null && now.asker().equals(asked.asker()) && now.through() <= asked.through()
        && now.othersStamp() == asked.othersStamp() && now.claimedStamp() == asked.claimedStamp()
        && (now.collected() == asked.collected() || now.collected() <= start.seq());
  }

  private String describe(Bookmark.Question question, Position start) {
    long lastCollected = Math.max(question.collected(), start.seq());
    String collected = lastCollected == start.seq() ? "" : "batches " + (start.seq() + 1) + " to " + lastCollected
        + " are collected, but are past the position in " + settings.positionQueue() + ". --again delivers them all, so"
        + " first stop the consumers of " + settings.queue() + ", and afterwards remove those that the bank had, by"
        + " relaymesh_seq. ";
    String others = question.through() == lastCollected ? "" : "batches " + (lastCollected + 1) + " to "
        + question.through() + " from " + settings.peer()
        + " are not collected, but may have been imported. Collect those that were";
    return (collected + others).strip();
  }
}

package org.relaymesh.jms;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.jms.JMSException;
import javax.jms.JMSSecurityException;
import javax.jms.Message;
import org.relaymesh.Batch;
import org.relaymesh.GatewayException;

/**
 * Which messages an earlier {@code out} bridge may have sent, and which of those the staff have said to send again.
 *
 * <p>A broker forgets {@code JMSRedelivered} when it restarts. So every message that was in the queue when this
 * connection began counts as tried. The messages that a bridge names as in doubt are noted in a queue of their own, and
 * {@code --again} takes that note away.
 */
final class EarlierTries {
  private final String questionQueue;
  private final String ownName;
  private Again again;
  /** The peer lacks these, by the staff's word. */
  private final Set<String> cleared = new HashSet<>();
  private long beganAt;
  /** These two are by the broker's clock, in milliseconds. */
  private long askedAt;
  private long triedUntil;
  /** Null until the connection's first message. */
  private Long clockLead;

  EarlierTries(String questionQueue, String ownName, Again again) {
    this.questionQueue = questionQueue;
    this.ownName = ownName;
    this.again = again;
  }

  /** For each connection, before it reads the queue. */
  void begin(Link link) throws JMSException {
    again = again.after(link);
    if (again == Again.READY) {
      NoteQueue notes = new NoteQueue(link, link.transacted(), questionQueue);
      Map<String, Object> question = notes.take();
      boolean isOwn = ownName.equals(question.get("asked_by"));
      if (isOwn) {
        cleared.addAll(((String) question.get("ids")).lines().toList());
        askedAt = (Long) question.get("asked_at");
      }
      notes.commit(isOwn ? Map.of() : question);
      again = again.spent();
    }
    beganAt = System.currentTimeMillis();
    clockLead = null;
  }

  void received(Message message) throws JMSException {
    if (clockLead != null) return;
    clockLead = ActiveMq.clockLeadAt(message);
    // While a message in doubt is at the head, no bridge sends any that has come since the question.
    triedUntil = cleared.contains(message.getJMSMessageID()) ? askedAt : beganAt + clockLead;
  }

  Batch marked(Batch batch, Message message) throws JMSException {
    if (cleared.contains(batch.id())) return batch.peerLacksIt();
    return message.getJMSRedelivered() || ActiveMq.arrivalOf(message) <= triedUntil ? batch.triedBefore() : batch;
  }

  void decided(List<Batch> batches) {
    batches.forEach(batch -> cleared.remove(batch.id()));
  }

  void ask(Link link, GatewayException doubt) throws JMSException {
    if (again != Again.NOT_GIVEN) return;
    try {
      NoteQueue notes = new NoteQueue(link, link.transacted(), questionQueue);
      notes.take();
      long now = System.currentTimeMillis() + clockLead;
      notes.commit(Map.of("ids", String.join("\n", doubt.idsInDoubt()), "asked_at", now, "asked_by", ownName));
    } catch (JMSSecurityException e) {
      throw new JMSSecurityException(doubt.getMessage() + " . To answer, first let the bridge use " + questionQueue);
    }
  }
}

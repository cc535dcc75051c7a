package org.relaymesh.jms;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import javax.jms.JMSException;
import javax.jms.Message;
import javax.jms.MessageConsumer;
import javax.jms.MessageProducer;
import javax.jms.Queue;
import javax.jms.Session;

/**
 * What a bridge must remember, as the properties of one message in a queue of its own. Each transaction takes that note
 * and puts the next, so it commits with the rest of the session's work, and only one bridge can move on from any note.
 *
 * <p>JMS cannot say that a queue is empty: a paused bridge may hold the message. So a bridge puts a marker in the
 * queue, and reads up to it.
 */
final class NoteQueue {
  private static final String MARK = "mark";
  /** Names a note's other properties. A marker lacks it. A position of 0.7.0 lacks it too, but has {@code seq}. */
  private static final String KEYS = "keys";

  private final Link link;
  private final Session session;
  private final Session markers;
  private final Queue queue;
  private final MessageConsumer consumer;
  private final MessageProducer producer;
  private Map<String, Object> latest = Map.of();

  NoteQueue(Link link, Session session, String name) throws JMSException {
    this.link = link;
    this.session = session;
    this.markers = link.transacted();
    this.queue = session.createQueue(name);
    this.consumer = session.createConsumer(queue);
    this.producer = session.createProducer(queue);
  }

  /** Waits until the broker serves this bridge alone. It is empty if no bridge has committed a note. */
  Map<String, Object> take() throws JMSException {
    // The first marker shows that the last bridge has gone. But that one may have committed behind it.
    readToMarker();
    readToMarker();
    return latest;
  }

  /** The rest of a transaction. */
  interface Work {
    void run() throws JMSException;
  }

  void commit(Map<String, Object> note) throws JMSException {
    commit(note, () -> {});
  }

  /** Commits the session, and then holds the new note for the next commit. */
  void commit(Map<String, Object> note, Work work) throws JMSException {
    String mark = UUID.randomUUID().toString();
    Message message = marked(session, mark);
    message.setStringProperty(KEYS, String.join(" ", note.keySet()));
    for (var entry : note.entrySet()) message.setObjectProperty(entry.getKey(), entry.getValue());
    // The note goes first, since the work's last message may fill the broker.
    producer.send(message);
    work.run();
    session.commit();
    // Another broker's connection may fail over unseen, and lose the queue to a bridge that then takes this message.
    if (!readTo(mark, 30)) throw new JMSException("the note did not come back from " + queue.getQueueName());
    if (!note.equals(latest)) throw new JMSException("another bridge has moved the position");
  }

  private void readToMarker() throws JMSException {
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
  private boolean readTo(String mark, int seconds) throws JMSException {
    for (int silent = 0; silent < seconds; ) {
      Message message = consumer.receive(1000);
      if (message == null) {
        link.check();
        ++silent;
        continue;
      }
      if (message.propertyExists(KEYS) || message.propertyExists("seq")) {
        Map<String, Object> note = noteIn(message);
        if (seqOf(note) >= seqOf(latest)) latest = note;
      }
      if (mark.equals(message.getStringProperty(MARK))) return true;
    }
    return false;
  }

  private static Map<String, Object> noteIn(Message message) throws JMSException {
    Map<String, Object> note = new HashMap<>();
    for (String key : (message.propertyExists(KEYS) ? message.getStringProperty(KEYS) : "seq chain").split(" ")) {
      if (!key.isEmpty()) note.put(key, message.getObjectProperty(key));
    }
    return note;
  }

  private static long seqOf(Map<String, Object> note) {
    return (Long) note.getOrDefault("seq", -1L);
  }

  private static Message marked(Session session, String mark) throws JMSException {
    Message message = session.createMessage();
    message.setStringProperty(MARK, mark);
    return message;
  }
}

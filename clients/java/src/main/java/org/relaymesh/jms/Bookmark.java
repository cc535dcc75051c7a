package org.relaymesh.jms;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.relaymesh.Position;

/**
 * An {@code in} bridge's note. All the bridges that share it are one collector, with one name and one series of stamps,
 * so whatever the gateway says of other names or stamps is a real doubt.
 */
final class Bookmark {
  /** What a bridge has named to the staff, and what the gateway said then. */
  record Question(String asker, long through, long collected, long othersStamp, long claimedStamp) {}

  final String collector;
  /** Null until a start has had no doubt. */
  Position position;
  /** Of the last claim that the gateway is known to have, and of one that it may have. */
  long stamp;
  long nextStamp;
  /** The staff have said that the bank lacks what other collectors had under this stamp. */
  long clearedStamp;
  /** And that it lacks the collected batches through this one. */
  long clearedThrough;
  /** Null unless one is open. */
  Question question;

  /** A note of 0.7.0 has only the position. It takes this bridge's name, under which its claims were made. */
  Bookmark(Map<String, Object> note, String ownName) {
    collector = (String) note.getOrDefault("collector", ownName);
    if (note.containsKey("seq")) position = new Position(number(note, "seq"), (String) note.get("chain"));
    stamp = number(note, "stamp");
    nextStamp = number(note, "next_stamp");
    clearedStamp = number(note, "cleared_stamp");
    clearedThrough = number(note, "cleared_through");
    if (note.containsKey("asked_through")) {
      question = new Question((String) note.getOrDefault("asked_by", ""), number(note, "asked_through"),
          number(note, "asked_collected"), number(note, "asked_others_stamp"), number(note, "asked_claimed_stamp"));
    }
  }

  Map<String, Object> toNote() {
    Map<String, Object> note = new HashMap<>(Map.of("collector", collector, "stamp", stamp, "next_stamp", nextStamp,
        "cleared_stamp", clearedStamp, "cleared_through", clearedThrough));
    if (position != null) note.putAll(Map.of("seq", position.seq(), "chain", position.chain()));
    if (question != null) {
      note.putAll(Map.of("asked_through", question.through(), "asked_collected", question.collected(),
          "asked_others_stamp", question.othersStamp(), "asked_claimed_stamp", question.claimedStamp(),
          "asked_by", question.asker()));
    }
    return note;
  }

  void drawStamp() {
    nextStamp = ThreadLocalRandom.current().nextLong(1, 1L << 53);
  }

  private static long number(Map<String, Object> note, String key) {
    return (Long) note.getOrDefault(key, 0L);
  }
}

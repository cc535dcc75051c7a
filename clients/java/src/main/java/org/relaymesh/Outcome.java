package org.relaymesh;

/** What has become of a batch, for good. Only {@link Stored} means that the peer has it. */
public sealed interface Outcome {
  record Stored(Receipt receipt) implements Outcome {}

  /**
   * It expired or was withdrawn, and nobody can read it from now on. Unless it is in doubt, nobody ever could. If it
   * is, the peer may have read it on a disk since lost: ask them. {@code proof} is the signed JSON.
   */
  record Stopped(boolean inDoubt, String proof) implements Outcome {}

  /** The code is {@code id_conflict}, {@code too_large}, or {@code dropped} if the staff dropped it after a fork. */
  record Refused(String code, String message) implements Outcome {}
}

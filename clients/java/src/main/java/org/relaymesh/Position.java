package org.relaymesh;

/** The number and chain of the last batch that a reader has imported. Commit it together with that import. */
public record Position(long seq, String chain) {}

package org.relaymesh.jms;

/**
 * The option {@code --again}, which answers the question that was open when this process began, once. A bridge that has
 * it puts no question, and answers only one that was put under its own name, or its supervisor's restart would be the
 * answer.
 */
enum Again {
  NOT_GIVEN, READY, SPENT;

  /** The bridge that it waited for may have put a question that the staff have not seen. */
  Again after(Link link) {
    return link.hasStoodBy() ? spent() : this;
  }

  Again spent() {
    return this == READY ? SPENT : this;
  }
}

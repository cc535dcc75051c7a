# A batch that is pending before one with `Batch-Sent-Before` can end void

**Found by** an independent tester (a model), on expiry. The receiver was paused, and both batches expired. The earlier one was void, where the manual says in doubt. That void is true unless the earlier batch was itself a resend without the header.

**Cause.** The earlier batch was signed, and had left, before the header came. The receiver judges it by the record that went with it.

**What stands in the way.** Nothing can overtake a signature that has left, and the proof is the receiver's to sign. [Unsigned batches are retracted](verdict-fixed-when-buffered.md).

**Test,** expected to fail. `Stopping.SentBeforeCountsForAnEarlierBatchThatIsSignedAndOnItsWay`.

# A batch was judged when it was buffered, and not when it was signed

**Found by** an independent tester (a model), on expiry and withdrawals. A batch can wait in the transport's buffer for as long as its peer is paused. Meanwhile a withdrawal, an expiry by the sender's clock and `Batch-Sent-Before` were all ignored, so it was stored, or was signed void where it should have been in doubt.

**Cause.** The stream's record of a batch says whether to stop it, and was written as the batch was begun.

**Fix.** The sender's signature is the offer. A withdrawal or a doubt of a batch that is begun and not yet signed starts the channel again at once. For expiry, the receiver takes the later of its clock and the signature's time, which needs no new stream. A lane that ends drops its unsent frames.

**Options that lost.** Asking again for each batch at signing would reopen for every change, and one `Batch-Sent-Before` changes all the batches before it: a mixed load would never be signed. Reopening for expiry has the same loop under overload.

**Missed at first,** and found by a second tester (a model): the header on a new batch also doubts those before it, which may be buffered. They are now retracted if they are unsigned and not yet doubted, which happens to each at most once.

**Cost.** Such a withdrawal holds up its channel for 250 ms and a round trip.

**Still open.** Signed batches that were in flight during a cut arrive when it heals, ahead of the new lane. We tried ending the whole handshake if a lane ends with bytes in flight while the peer is unheard. The sender then held nothing, and 47 and 56 batches of 20 kB were still stored, so that was taken out again. Their frames had been handed to the uplinks, whose queues and connections outlast 30 s of silence and keep their order. A fix must empty those queues and close those connections, which every other session shares.

**Tests,** in `tests/cases`: `test_sent_before_counts_on_the_repeat_of_a_payment_that_has_not_left`, `test_a_withdrawal_stops_a_batch_that_never_left_though_the_peer_returns_at_once` and `test_a_payment_that_expires_at_the_sender_is_void_though_the_receivers_clock_is_behind`.

# Batches were accepted long after the cut had broken

- **Found by.** An independent tester (a model), on sessions and relays. These cases outlasted [the first fix](late-refusals.md).
- **How it showed.** The first batch of an idle session got `202`, up to 20 s after its cut had broken. So did every batch for 4.8 s after more
  than z relays began to acknowledge and drop. They were held until the repair, but the bank was not told to use another way.
- **Cause.** A `PUT` was answered from the session's state, though the gateway knew that state to be old, or about to be decided by tests.
- **Fix.** A new batch waits for its answer while the session checks its routes, or holds its batches and has yet to prove why. Refusals need the same
  proof as before, so none is added within z. A session that had been quiet for just under 3 s also trusted its routes until traffic showed the cut,
  half a second too late. It now begins the check at 2 s, and waits for it from 3 s.
- **Test.** `ManyPeers.NoFirstBatchIsAcceptedForACutThatBrokeThreeSecondsAgo`, `HardTimes.RelaysThatAcknowledgeAndDropGetNoBatchAcceptedAfterThreeSeconds`, and on real
  processes `test_a_batch_that_comes_while_a_broken_cut_is_being_proved_is_refused`. The state `infeasible` itself [is still late](late-refusals.md), so
  `HardTimes.RelaysThatAcknowledgeAndDropDoNotPutOffARefusal` is expected to fail.
- **Later.** [Three more ways](accepted-without-a-check.md) were found.
- **Cost.** A first `202` takes a round trip longer, and the batch's write to disk no longer overlaps the check. Beyond z, a `PUT` can take about 6 s
  whatever its `wait`. A hold that lasts longer with no proof accepts batches again, as a starved mesh must.

**Closed** by [the third answer](../not-known-yet.md). A doubt no longer ends in acceptance after 6 s.

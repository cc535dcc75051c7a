# A lease that was granted blind let a reader with no position import payments twice

- **Found by.** Two independent testers (models), one on the core and one on the clients.
- **How it showed.** A receiver was restored while its sender was away, and its collector had lost its position. The collector took a lease, whose `lost_through` covered only what the old disk had.
  The Java reader and the `in` bridge made a position from that, and imported later batches again. Over HTTP, one more start of the gateway did the same.
- **Cause.** The grant answered a question that the gateway could not yet answer. The earlier fix ended such a lease once the sender was heard. But the mark for that was only in memory, and a collector that has saved a position never reads `lost_through` again.
- **Fix.** After a start, a request with no stamp waits for the sender, as a claim does. The mark is gone.
- **Test.** `RestoredStore.TellsItsLastCollectorWhatItMayHaveHadIfThatHasLostItsPosition`.
- **Changed tests.** Those that resume a lease before the sender is heard now give a stamp. The test of the mark went with it.
- **Cost.** While the sender is away after a start, such a collector gets its `503` as it takes the lease, and not at its first claim. The Java client gives no stamp there, so that includes its readers.
- **Not built.** Storing the mark, or having the Java client check its lease again. Every other program that follows the manual would have kept the bug.
- **Missed at first,** and found by a third tester (a model). After `files take-over`, a collector with no position is still told only of what the disk has. If the sender's receipts then show that the disk went back, the later batches are now in doubt under no name, so that a collector with a position heeds it too. Test: `TellsACollectorWithNoPositionThatTheStaffLetGoOnOfWhatItHasAndThenOfWhatComesBack`.
- **What is left.** That check needs a receipt at the sender, and no further start in between. The rest is the limit on restoring a collector and its gateway together.

# A batch that was accepted while the smallest member was away stopped the session

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** A member with a 400 MB disk was down, and a batch of 240 MiB got `202`. Once the member was back, that batch and all behind it waited with `inbox_full`.
- **Cause:** [The limit](small-member-gives-429.md) came from the copies that were being fed, so it rose while one was away.
- **Fix:** A member remembers the size of each other's disk, and the smallest counts unless that member is removed or full. None restarts while another is absent, so memory is enough.
- **Test:** `Ailing.TheSmallestDiskSaysWhatCouldNeverFitEvenWhileItsMemberIsAway`.
- **Cost:** In a group of over three, a small member also limits the shards that it does not hold.
- **Wrong guess:** That the size alone would do. A batch was taken if it fitted the free space, so it must now fit the size too. Lowering what the receiver announces as free broke `Room.ABatchThatThePeersDiskCouldNeverTakeIsRefusedAtOnce`.
- **A second tester** (a model), on groups, found that this did nothing where the other disks had over 86 GiB free, since the limit was then not sent at all (`LargestBatch.IsToldToThePeerThoughAnyBatchWouldFitWhatIsFree`).
- **Still open:** Adding a smaller member while such a batch is pending has the same effect, until that member is removed or stopped.
  `test_one_that_joins_does_not_stop_a_batch_that_is_already_pending` is expected to fail.
- **Considered, and not built:** The member could stand aside, as a full one does. Any peer could then cost a group its third copy by announcing a large batch.
- **Closed since:** A newcomer that is too small for a pending batch stands aside: see [room grants](../room-grants.md). That test now passes.

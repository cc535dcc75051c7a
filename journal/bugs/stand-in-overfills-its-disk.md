# In a group of four, one member's stop filled the other three disks

- **Found by:** An independent tester (a model), on groups. 0.3.2 has it too.
- **How it showed:** Four disks were each over three quarters full of uncollected batches. One member was stopped for 10 s. The other disks went to 0 bytes, and the bank stopped until all were restarted.
- **Cause:** Owners replace an absent member's copies at once, and did so with no look at room. [The half-made copies then stayed](refill-fills-a-disk-for-good.md).
- **Fix:** Heartbeats carry the disk's free bytes. A member stands in as a third copy only if all the batches that it would gain leave it 256 MiB.
- **Test:** `FourthMember.StandsInForAnAbsentOneOnlyIfItHasRoom`, `StandsInForAnAbsentOneOnceTheBacklogHasGone` and `AnOwnerThatLacksRelaysHandsOnThoughItHasNoRoom`. The first case now serves throughout, on tmpfs and ext4.
- **Cost:** The heartbeat has a new extension, which earlier releases skip. With too little room, shards have two copies while a member is away, as in a group of three. Every member needs this release.
- **Still open:** Copies that a removal moves are made with no look at room. In the first case with `group remove` for the stop, three disks went to 0 bytes and every batch got `429`, until the bank collected. A new member or new rates move copies by the same code.
  `FourthMember.IsNotOverfilledByTheRemovalOfAnother` is expected to fail.
- **Considered, and not built:** To hold back every new copy that does not fit. Some are needed as second holders, or to free another disk, and a refill in a group of three must be allowed right up to the reserve.
- **Closed since:** `group remove` [refuses a change](removal-stops-shards.md) that would overfill a disk. That test now passes.

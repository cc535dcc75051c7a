# A group let go of collected batches though no batch needed the room

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** On members with 1,000 MB each, a batch of 200 MB gave `410` five seconds after its collection.
- **Cause:** Every member's disk has copies of the other owners' shards, and an owner that lacks room cannot ask them for it. So each shard retains at most a quarter of the free room.
- **Fix:** Only [for a forked session](fork-drops-batch-named-for-resending.md). Without that rule, copies that are only retained would hold up new batches for a day. An owner would have to tell the others what it lacks, which takes a new message between members.
- **Test:** `Commons.NoCopyGoesWhileNoBatchNeedsTheRoom`, which is expected to fail.
- **Closed since:** Each member [grants the room](../room-grants.md) on its own disk. That test now passes.

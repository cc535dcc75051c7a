# A takeover ignored a member that was being removed

**Found by** an independent tester (a model), on sites.

**Seen.** A site's machine was being replaced when the other two sites were lost. The takeover went on from the new machine's empty disk, though the old one ran and had every batch.

**Cause.** The survivors were taken from the list of members that the operator wants, which is ahead of where the copies are.

**Fix.** A removed member that answers is a survivor while it has a vote or a copy. It stays removed, and hands its shards on as before.

**The same elsewhere.** The copy of a member that had just been made a witness was passed over too. Such an heir keeps its shard until two others can hold it.

**Test.** `TakeoverDuringAChange`. The fix costs nothing.

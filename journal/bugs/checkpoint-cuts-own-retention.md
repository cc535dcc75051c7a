# A checkpoint cuts a restored receiver's own retention (open)

**Found by** an independent tester (a model), on the store. If the sender has forgotten the names after a restored receiver's head, the receiver drops its collected batches, whatever their age.

**Cause.** A book is one unbroken chain, so skipping to a checkpoint replaces it. A long refill did the same, which is [fixed](long-refill-drops-old-batches.md).
The old names' receipts go to the vault, so a sender can still learn them.

**Designed, and not built.** The sender's vault could fill the gap, as the receiver's now does for a sender. The stream would have to wait for volumes to be read, and fall back at a gap in the vault.
That would also end the fork that waits for an old receiver's uncollected batches. The vault's heads would have to go too, or the receiver would date those receipts by the refill.
Keeping the old batches apart from the chain would serve another chain's bytes if the backup is not of this one.
Having the sender keep names for the receiver's time would break the sender's own setting.

**Test.** `OldDisk.ARestoredReceiverKeepsCollectedBatchesForItsOwnRetention`, expected to fail.

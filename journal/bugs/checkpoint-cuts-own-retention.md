# A checkpoint cut a restored receiver's own retention

**Found by** an independent tester (a model), on the store. If the sender had forgotten the names after a restored receiver's head, the receiver dropped its collected batches, whatever their age.

**Cause.** A book is one unbroken chain, so skipping to a checkpoint replaces it. A long refill did the same, which is [fixed](long-refill-drops-old-batches.md).

**Fix.** The sender's vault fills the gap, with its old heads. The stream's records are the same, so a receiver of 0.3.3 gains too, and it also gets back the receipts of the gap.
A receiver takes a checkpoint only before the first name, so the sender first reads through its vault to see that it has them all.
The first version did not, and gave up the channel at a gap, which we took to be rare. `RandomRestores` met one in its third seed: a sender that was once restored has such gaps.

**Weighed, and not built.**

- Keeping the old batches apart from the chain needs no vault and no wait. But it would serve another chain's bytes if the backup is not of this one, and needs a second history in each book.
- Having the sender keep names for the receiver's time would break the sender's own setting.

**Cost.** New batches wait behind those names, which go at about 50,000 a second. So a gap of over a million is still skipped, as is one that the vault lacks.
The copies that then go had been collected, and such copies already give way to any new batch.

**Tests.** `OldDisk.ARestoredReceiverKeepsCollectedBatchesForItsOwnRetention` and `Vault.ASendersVolumesJoinAnOldInboxToItsChainUnlessOneIsDamaged`.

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
We first let the copies go in those two cases, since collected copies give way to any new batch. That was still a loss: a bank that is told to collect an old disk's batches, so that its session goes on, counts on reading them afterwards. And the `410` said "past retention", which was false.

**Second fix.** The design that we had turned down, for those two cases only. The copies move to a *remnant*, 1,024 in each turn of the loop.
It is an ordinary book, so ageing, giving way, export and `store check` needed five lines, and not a second history in each book.
If the backup is from before a fork that no vault shows, a remnant serves what the bank read and collected under that number then, as the restored disk did before it heard from its sender. A reader that gives `Previous-Chain` from the other side of the fork gets `410`.
The count of forks cannot settle it, since the wait for an old disk's uncollected batches raises it too.
The `410` now names the three ways in which bytes go, since a book does not record which it was.

**Tests.** `Remnant.*`, `OldDisk.ARestoredReceiverKeepsCollectedBatchesForItsOwnRetention` and `Vault.ASendersVolumesJoinAnOldInboxToItsChainUnlessOneIsDamaged`.

**Later.** The sender now [tells a chain that was left](remnant-of-a-left-chain.md).

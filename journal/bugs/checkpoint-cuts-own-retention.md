# A checkpoint cuts a restored receiver's own retention (open)

**Found by** an independent tester (a model), on the store. If the sender has forgotten the names after a restored receiver's head, the receiver drops its collected batches, whatever their age.

**Cause.** A book is one unbroken chain, so skipping to a checkpoint replaces it. So does a refill of over 4,096 names, which are archived apart from the book until they prove true.
The old names' receipts go to the vault, so a sender can still learn them.

**Not tried, for lack of time.** The sender's vault could fill the gap, as the receiver's now does for a sender. The stream would have to wait for volumes to be read, and fall back at a gap in the vault.
That would also end the fork that waits for an old receiver's uncollected batches. A long refill would also have to be copied into the book over many turns of the loop, and a crash in between would leave names that no signature of the sender's covers.
Having the sender keep names for the receiver's time would break the sender's own setting.

**Test.** `OldDisk.ARestoredReceiverKeepsCollectedBatchesForItsOwnRetention`, expected to fail.

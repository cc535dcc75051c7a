# A restored sender answered for a name that had been used again

**Found by** an independent tester (a model), on the bank's tools. Before it had caught up, it gave `409 id_conflict` for bytes that had a receipt, and an older batch's receipt for their name.

**Cause.** A name that the disk knew skipped the check for catching up. So did the inbox's look-up by name. A repeat that waited could also be given the receipt of the name's later bytes.

**Fix.** All of those answer `503` until the chains are compared. A repeat is compared with its batch again whenever it wakes, and the very same bytes still get their receipt at once.

**Test.** `OldDisk.ANameThatWasUsedAgainIsNotAnsweredForFromAnOldDisk` and `ARepeatThatWaitsNeverGetsTheReceiptOfOtherBytes`. Three tests of stored formats and exports
read a receipt by name before the peer was heard. They now get the same receipt by repeating its batch.

**Cost.** After a restart, a receipt cannot be had by name until the peer answers. The archive still gives it.

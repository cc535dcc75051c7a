# A backup of an earlier chain erased unread batches

**Found by** an independent tester (a model), on client histories under faults. One gateway was restored from before a fresh start. Batches with receipts went from both banks, with no fork.

**Cause.** Two chains that did not overlap were taken to agree. Signed checkpoints had already closed this for a restored sender, but only until the receiving bank collected: the fork then ended by itself.
With the receiver restored, the sender still dropped the only copies.

**Fix.** The vaults hold the forgotten links, so the chains are compared there. A sender asks for the receiver's link at its own last batch, or last receipt, and looks up a receiver's old head in its own vault.
A difference is a fork. If nothing can be shown, uncollected batches are in doubt.

Forking whenever the chains do not overlap would have stopped nearly every restore of an old backup. Comparing the signatures' times would have rested on clocks.
Pending batches that the vault shows are no longer in doubt, so `Recovery.PendingBatchesOlderThanTheReceiversNamesAreInDoubt` now runs with that vault off.

**Test.** `OldDisk.AReceiverFromAnEarlierChainErasesNothing`, `AReceiverThatCannotShowWhichChainItHasErasesNothing` and `ASenderFromAnEarlierChainStaysForkedWhateverIsCollected`.

**Cost.** One or two more round trips for a sender that is behind. A fork, if its backup is older than the names of a peer that has no vault.

`RandomRestores` takes either gateway or both back to any backup, with short and unequal retention, reused names and forks. 400 seeds passed, and CI runs 40.

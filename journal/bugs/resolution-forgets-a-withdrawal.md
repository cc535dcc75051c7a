# `fork resolve` forgot a withdrawal

**Found by** an independent tester (a model), on forks. The staff resent a payment that was `After` a withdrawn one, and left that one out. The payment was stored, and so was a repeat of the withdrawn one.

**Cause.** A batch that was not named was dropped, name and all, and a predecessor that cannot be found counts as stored.

**Fix.** As it rewrites the chain, a resolution keeps each batch that is stopped, withdrawn, expired with no receipt, or `After` one of those, named or not. It keeps only the name, as in doubt, so damaged bytes do not matter.

**A wrong guess.** The first fix added the withdrawn batches to those that the staff had named. A second tester (a model) got past it in four ways: a withdrawal after the list was cached, a predecessor that had expired, a chain of two steps, and damaged bytes.

**Tests.** `Stopping.AWithdrawnBatchThatAResolutionLeavesOutStillStopsItsRepeatAndItsSuccessor` and `Stopping.AResolutionKeepsWhatIsWithdrawnOrExpiresDuringTheForkThoughItsBytesAreDamaged`.

**Still open.** The command prints "resending" for a stopped batch that the staff named. The API shows no outcome until the peer has signed it.

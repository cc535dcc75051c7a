# `fork resolve` forgot a withdrawal

**Found by** an independent tester (a model), on forks. The staff resent a payment that was `After` a withdrawn one, and left that one out. The payment was stored, and so was a repeat of the withdrawn one.

**Cause.** A batch that was not named was dropped, name and all, and a predecessor that cannot be found counts as stored.

**Fix.** A resolution keeps each stopped or withdrawn batch in the chain, named or not. If its bytes are gone too, a batch that is `After` it cannot be resent.

**Test.** `Stopping.AWithdrawnBatchThatAResolutionLeavesOutStillStopsItsRepeatAndItsSuccessor`.

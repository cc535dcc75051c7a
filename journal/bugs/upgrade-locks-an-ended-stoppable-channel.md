# An upgrade locked the batches of a stoppable channel that had ended

**Found by** an independent tester (a model), on collectors and starts. It was in no release.

**Showed.** Four payments had receipts under 0.7.0, and their channel left the map. After the upgrade each got `503` "try again shortly" for good, and bundles left them out.

**Cause.** The receiver [waited for an agreement](../start-catches-up.md#outcomes), which 0.7.0 never stored, and which no sender could now give.

**Fix.** A disk that was caught up when the channel ended shows all, since no disk can have decided anything later.
Any other still withholds what is unconfirmed. Its refusal now says why, and names `statement from --through`, which lifts that for good.

**Cost.** A disk of 0.7.0 that missed the end [still holds its uncollected batches](old-disk-shows-an-ended-channels-outcome.md).

**Wrong guess.** To show all whenever the channel has ended. A takeover's survivor would again call a payment with a receipt void.

**Tests.** `UnheardOutcome.IsShownAfterARestartByTheDiskThatSawItsChannelEnd` and `UnheardOutcome.IsWithheldByADiskThatMissedTheEndUntilItsStaffHaveComparedReceipts`.

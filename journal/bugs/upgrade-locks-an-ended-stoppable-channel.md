# An upgrade locked the batches of a stoppable channel that had ended

**Found by** an independent tester (a model), on collectors and starts. It was in no release.

**Showed.** Four payments had receipts under 0.7.0, and their channel left the map. After the upgrade each got `503` "try again shortly" for good, and bundles left them out.

**Cause.** The receiver [waited for an agreement](../start-catches-up.md#outcomes), which 0.7.0 never stored, and which no sender could now give.

**Fix.** A disk that was caught up when the channel ended shows all, since no disk can have decided anything later. So does a disk with no agreement at all, which cannot tell what was in flight.
Any other still withholds what is unconfirmed. Its refusal now says why, and names `statement from --through`, which lifts that for good.

**Cost.** Out of the map, an old disk with no agreement can show an outcome that a later disk signed otherwise, as in 0.7.0. That is a backup by 0.7.0, or from before a channel's first receipt. Its batches are `awaited`, so no poll or collector takes them for new.

**Wrong guess.** To show all whenever the channel has ended. A takeover's survivor would again call a payment with a receipt void.

**Tests.** `UnheardOutcome.IsShownAfterARestartByTheDiskThatSawItsChannelEnd`, `UnheardOutcome.IsWithheldByADiskThatMissedTheEndUntilItsStaffHaveComparedReceipts` and `Stopping.ADiskWithNoAgreementAsFrom070ShowsAChannelThatEndedWhileItWasDown`.

# A backup older than the sender's names stalled a stoppable channel

**Found by** an independent tester (a model), on collectors and starts. It was in no release.

**Showed.** A backup by 0.7.0 was restored. The session waited for batch 1 to be collected again, and every read and collection of it got `503`, with the sender up.

**Cause.** A forked sender gives no agreement, and the receiver withheld all that had none.

**Fix.** The simulator found the same stall at the same time, and [its fix](../start-catches-up.md#outcomes) covers this one: a batch that a forked sender awaits is shown.

**Cost.** None in speed. Such a batch is `awaited`, so no poll or collector takes it for new.

**Test.** `UnheardOutcome.ThatTheSenderHasForgottenCanBeCollectedAgainToEndTheFork`.

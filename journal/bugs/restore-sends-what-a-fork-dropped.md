# A restored sender delivered the payments that `fork resolve` had dropped
- **Found by:** an independent tester (a model), on backups.
- **Showed:** a backup held two pending batches. They were later dropped in a fork, and paid another way. After the restore both arrived, with no question.
- **Cause:** the count of forks guarded clients' repeats, but not the gateway's own spool.
- **Fix:** if the receiver's count is higher than the disk's, each pending batch that it lacks is in doubt. That is stored with the new fork. A fork is now told only once it is synced, so that a crash cannot look like a restore.
- **Tests:** `RottenSpool.ABackupFromBeforeTheForkSendsNothingUnaskedThatItDropped` and `ABackupFromBeforeTheForkDoesNotForkIfAllItsBatchesWereDelivered`.
- **Cost:** the bank decides a second time. A receiver on 0.3.3 keeps no count, and cannot warn.

## A snapshot from while the fork was open

- **Found by:** another independent tester (a model), who also saw that restoring a sound backup, to mend a fork that damage caused, needed `fork resolve`.
- **Cause of both:** the count rose as a fork was found, but batches are dropped as it is resolved. So that snapshot had the receiver's count, and the sound backup did not.
- **Fix:** a resolution is counted too, and only a missed resolution brings doubt. The sender syncs one step, the receiver syncs it and answers, and only then are batches dropped. A second step goes with the drop, for a snapshot from between the two. The doubt now covers batches with receipts that the receiver lacks, which a resolution can drop too.
- **Not chosen:** telling the receiver first, and counting here only with the drop. A crash between the two would widen the doubt, and the same `fork resolve`, run again, would drop batches that were never listed.
- **Tests:** `RottenSpool.ASnapshotFromWhileTheForkWasOpenSendsNothingThatItDropped` and the six after it. All but the one that cuts the power at each moment failed before.
- **Cost:** `fork resolve` takes a round trip and two more syncs, and gets `503` while the peer is silent. With a receiver on 0.4.0, every step counts as a resolution, so the sound backup still needs a decision.
- **Not covered:** a snapshot from within that round trip, restored before the receiver has heard anything more from the sender.

# A restored sender delivered the payments that `fork resolve` had dropped (partly open)
- **Found by:** an independent tester (a model), on backups.
- **Showed:** a backup held two pending batches. They were later dropped in a fork, and paid another way. After the restore both arrived, with no question.
- **Cause:** the count of forks guarded clients' repeats, but not the gateway's own spool.
- **Fix:** if the receiver's count is higher than the disk's, each pending batch that it lacks is in doubt. That is stored with the new fork. A fork is now told only once it is synced, so that a crash cannot look like a restore.
- **Tests:** `RottenSpool.ABackupFromBeforeTheForkSendsNothingUnaskedThatItDropped` and `ButItDoesNotForkIfAllWereDelivered`.
- **Cost:** the bank decides a second time. A receiver on 0.3.3 keeps no count, and cannot warn.
- **Open:** another independent tester (a model) restored a snapshot from while the fork was open. Its count equals the receiver's, so a dropped batch still arrives. Counting the resolution too is untried. `RottenSpool.NorDoesASnapshotFromWhileTheForkWasOpen` is expected to fail.

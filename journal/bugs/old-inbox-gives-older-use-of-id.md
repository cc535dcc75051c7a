# A restored receiver answered a look-up with an id's older use

- **Found by:** an independent tester (a model), on client histories under faults.
- **Showed:** the backup held Monday's `EOD`, uncollected, and Friday's had a receipt. While the session waited for the old batch to be collected, `?id=EOD` and `trace` gave Monday's.
- **Cause:** a stopped session counted as having all that there is, though this stop is the proof that the disk is old.
- **Fix:** a look-up is refused while the sender has receipts past the inbox's last batch.
- **Test:** `OldDisk.AReusedNameIsNotAnsweredForWhileOldBatchesWaitToBeCollected`.
- **Cost:** in such a fork, batches are found only by listing them.

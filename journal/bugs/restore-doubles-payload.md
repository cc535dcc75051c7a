# A restored sender booked its old batches as payload again

**Found by** an independent tester (a model), on backup and restore. After a wipe, the statement showed twice the payload, and overstated the saving.

**Cause.** Names that are learned from the receiver are pending for a moment, and were counted as they got their receipts. They are now left out.
So are batches that were pending in a backup, if the receiver's head is signed in an epoch that the disk never streamed under. Record 26 keeps that epoch, at 28 bytes for each start.

**That left** a snapshot of a running gateway, if that same run delivered its pending batches and sent nothing after. Both disks are then exactly as after a crash that lost the
receipts, when the batches must be counted. So no rule of the sender's is right for both. A handover or a stop did the same to a receipt that was counted and not yet synced.

**Fix.** The sender keeps a running count of receipted bytes for each epoch, its *tally*, in record 26. A page says how far its run brought each tally, and which stretch of an earlier run's
it counted too. `bill` takes each stretch once, and looks back up to 100 days before its period for the earlier run.

**What lost.** Counting only what a run has streamed itself loses the batches in flight at every stop. Having the receiver witness each count costs a message and a sync for each quiet spell.
Batch numbers in place of bytes cannot split a stretch that the earlier run counted in part.

**Test.** `OldDisk.WhatASenderLearnsIsNotCountedAsPayloadAgain`, `WhatALaterRunDeliveredIsNotCountedAsPayloadAgain`, `ABatchThatWasPendingInABackupTakesTheSamePlaceInTheTally` and `ABatchWhoseReceiptWasCountedAndNotYetSyncedKeepsItsPlaceInTheTally`,
`BillTest.TakesPayloadOnceThoughSeveralRunsCountedIt`, and on real processes `test_a_batch_that_was_pending_in_a_snapshot_is_payload_once`. The last replaces a test that asked the sender alone to tell the two cases apart.

**Cost.** About 35 bytes of journal for each signed head at a sender, and 13 bytes for each peer on a page. The gateway's own counter of receipted bytes still has such a batch in both runs.

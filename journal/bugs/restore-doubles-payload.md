# A restored sender booked its old batches as payload again

**Found by** an independent tester (a model), on backup and restore. After a wipe, the statement showed twice the payload, and overstated the saving.

**Cause.** Names that are learned from the receiver are pending for a moment, and were counted as they got their receipts. They are now left out.
So are batches that were pending in a backup, if the receiver's head is signed in an epoch that the disk never streamed under. Record 26 keeps that epoch, at 28 bytes for each start.

**Still open** for a snapshot of a running gateway, if that same run delivered its pending batches and sent nothing after. Both disks are then exactly as after a crash that lost the
receipts, when the batches must be counted. So no rule of the sender's is right for both. What is left to try is for ledger pages to name the numbers that they count, and for the bill to take each once.

**Test.** `OldDisk.WhatASenderLearnsIsNotCountedAsPayloadAgain` and `WhatALaterRunDeliveredIsNotCountedAsPayloadAgain`. `ABatchThatWasPendingInABackupIsNotCountedAsPayloadAgain` is expected to fail.

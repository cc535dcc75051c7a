# A restored sender booked its old batches as payload again

**Found by** an independent tester (a model), on backup and restore. After a wipe, the statement showed twice the payload, and overstated the saving.

**Cause.** Names that are learned from the receiver are pending for a moment, and were counted as they got their receipts. They are now left out.
A batch that was pending in a backup, with nothing sent after it, is still counted again: that looks like any restart.

**Test.** `OldDisk.WhatASenderLearnsIsNotCountedAsPayloadAgain`.

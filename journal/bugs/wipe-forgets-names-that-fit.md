# A wiped sender dropped names that had fitted its limit

- **Found by:** an independent tester (a model), on client histories under faults.
- **Showed:** a sender had 70 names to one peer and 20 to another, of 100. After a wipe the second peer answered first, six names of the first were dropped, and a repeat was delivered twice.
- **Cause:** recovery used the rule for new batches, four fifths of what the others leave, so its result depended on the order. An old disk's pending batches pushed out names too.
- **Fix:** a session learns as many names as it could ever have held, and its renumbered batches come on top.
- **Test:** `Sharing.AWipedSenderLearnsEveryNameThatItHeldWhicheverSessionFillsFirst` and `OldDisk.PendingBatchesOnAnOldDiskPushOutNoNames`.
- **Cost:** the spool may be over `max_names` after a recovery, and then answers `429` until names are due. A dishonest peer can bring that about only with names that this bank signed.

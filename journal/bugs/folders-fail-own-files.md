# After a crash, hot folders held their own files as if a fork had dropped them

- **Found by:** An independent tester (a model), on the fixes to recovery and the hot folders.
- **How it showed:** The machine died while receipts were being filed, and its gateway lost its disk. Up to 216 files went to `failed/`, and later ones passed them.
- **Cause:** It came with [the fix for dropped files](folders-resend-dropped.md). Files were moved before the position was saved, so their batches then passed for another program's.
- **Fix:** The position says how far the chain was checked, and that is saved before the first move.
- **Test:** `SendingFaults.FilesThatWereFiledJustBeforeAStopAreNoSignOfAFork`.
- **Cost:** One more synced write for each group of receipts.

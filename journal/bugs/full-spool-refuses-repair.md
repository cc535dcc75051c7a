# A full spool refused the batch that would mend it

- **Found by:** An independent tester (a model), on recovery and the store.
- **How it showed:** A pending batch had a bad bit. The fork said to send it again, and each try got `429`. Resolving without it
  delivered the batches that named it in `After`, which the fork had not listed.
- **Cause:** The new copy needs room while the unreadable one still counts. Later pending batches are not held to be in doubt.
- **Fix:** Bytes that a fork waits for need no share of the spool, only a disk that is not full. Every batch after one that cannot
  be sent is in doubt too, so it goes on only if the operator names it. `After` is not stored, so none can be ruled out.
- **Test:** `DiskFailure.AFullSpoolTakesTheBatchThatMendsIt` and
  `RottenSpool.NoBatchGoesOnUnaskedWithoutTheOneThatItMayHaveNamedInAfter`.
- **Cost:** The spool is over its limit while the new copy arrives. Such a fork lists more batches.
- **Not chosen:** Giving the unreadable copy's room to its replacement. Other sessions may have shrunk that share since.

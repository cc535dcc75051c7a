# Open: a full spool refuses the batch that would mend it

- **Found by:** An independent tester (a model), on recovery and the store.
- **How it showed:** A pending batch had a bad bit. The fork said to send it again, and each try got `429`. Resolving without it
  delivered the batches that named it in `After`, which the fork had not listed.
- **Cause:** The new copy needs room while the unreadable one still counts. Later pending batches are not held to be in doubt.
- **Fix:** None yet.
- **Test:** `DiskFailure.AFullSpoolTakesTheBatchThatMendsIt`, which is expected to fail. No test shows the second part.
- **Cost:** None.
- **What failed, and what is left:** Nothing was built. The unreadable copy's room should go to its replacement.

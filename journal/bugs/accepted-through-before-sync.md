# `accepted_through` counted batches that were not yet synced

- **Found by:** An independent tester (a model), by reading.
- **How it showed:** The count included a batch that the same page denied, and that a power cut then took back.
- **Cause:** It was the book's last number, where lists and look-ups use the last that is synced.
- **Fix:** It is the latter too.
- **Test:** `LastingReceipt.TheStatusCountsNoBatchAsAcceptedBeforeItIsSynced`.
- **Cost:** None.

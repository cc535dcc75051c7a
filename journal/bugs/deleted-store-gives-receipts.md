# A receiver whose folder was deleted went on signing receipts

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** an open file takes writes and syncs after it is deleted.
- **Fix:** each sync checks that the file is still where a restart would look. It came with the rest of 0.3.0, and the first case
  passes.
- **Test:** `RealStore.NothingIsDurableOnceItsSegmentIsDeleted` and `RealStore.AJournalThatWasDeletedTakesNoGroup`.

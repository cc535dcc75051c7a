# A held file was lost if an `rm -r` met it just after it was moved into the inbox

- **Found by:** A lead of an independent tester (a model), on the hot folders' latest fixes.
- **How it showed:** 20 held files were moved into `inbox/PEER` and deleted within a second, by an `rm -r` that was slow or that a new file made fail. All were collected.
- **Cause:** No look had found them in the inbox, so they counted as deleted from `held/`.
- **Fix:** The inbox's watch notes which numbers come in. Such a file is judged with the inbox's own, as lost unread unless it was opened or moved out.
- **Test:** `InboxGoes.AgainOrAlmostJustAfterAHeldFileWasMovedIntoItAndDeleted`. `AndAReaderTakesTheHeldFilesAsSoonAs...` guards readers.
- **Cost:** A reader that links and unlinks such a file within that second, as a new one comes, gets it in `held/` again. A [move from another machine](held-file-moved-in-unseen.md) was fixed later.

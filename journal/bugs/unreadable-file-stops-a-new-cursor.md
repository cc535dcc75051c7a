# With a lost cursor, one unreadable file in `done` stopped its inbox

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** no later batch came, and the log said `Permission denied`.
- **Cause:** the fix that stopped taking "could not check" for "differs" made that an error of the whole fetch.
- **Fix:** the file stands for its batch, uncollected, until it can be read. If it is then another, the batch has vanished.
- **Test:** `CollectorFaults.AnUnreadableFileInDoneNeitherStopsANewCursorNorComesAgain`.

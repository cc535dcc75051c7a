# A slow `rm -r` of many files passed for a reader

- **Found by:** an independent tester (a model), on the hot folders' fixes.
- **Showed:** with 100 unread files, a new one came, one was deleted, and `folders` was killed. The other 99 went, and the next run collected all 100.
- **Cause:** only 64 files are watched. Any file that went with no sign of loss counted as a reader's work, and cleared the saved suspicion.
- **Fix:** a file shows a reader only if it was moved, was opened, or was watched and so has another link.
- **Test:** `InboxGoes.AlmostAndTheCollectorStopsWhenOnlyAnUnwatchedFileHasGone`.
- **Cost:** a reader that links and unlinks only unwatched files, or worked during a stop just before, is not known as one. It gets copies in `held/` if the process
  then stops within two looks of an arrival, and the reader rests just before the new files.

# The collector took its own look at a file for the bank's, and unread files were lost with their folder

- **Found by:** An independent tester (a model), on the bank's tools.
- **How it showed:** The cursor was removed, and later `inbox/PEER` went. Three files that nobody had opened were marked
  collected.
- **Cause:** With no cursor the collector compares each batch with its twin in the inbox. inotify does not say who opened a file,
  so that counted as a read.
- **Fix:** At first the collector told the watch which files it had opened itself. Now [no read counts](tidy-doubles-read-files.md), whoever makes it.
- **Test:** `InboxGoes.OnlyAFileThatWasSeenToBeMovedAwayCountsAsTakenAndTheOthersAreHeld`.
- **Cost:** See that entry.

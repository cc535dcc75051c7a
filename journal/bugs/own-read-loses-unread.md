# The collector took its own look at a file for the bank's, and unread files were lost with their folder

- **Found by:** An independent tester (a model), on the bank's tools.
- **How it showed:** The cursor was removed, and later `inbox/PEER` went. Three files that nobody had opened were marked
  collected.
- **Cause:** With no cursor the collector compares each batch with its twin in the inbox. inotify does not say who opened a file,
  so that counted as a read.
- **Fix:** The collector tells the watch which files it has opened itself.
- **Test:** `CollectorFaults.ItsOwnLookAtAFileIsNotTheBanks`.
- **Cost:** If the bank had read such a twin too, and deletes it with its folder, it comes again.

# An `rm -rf` of all the hot folders collected the held files

- **Found by:** An independent tester (a model), on the hot folders' latest fixes. The slow deletion was a lead of that tester's.
- **How it showed:** With 3,000 unread files and a large `sent/`, `rm -rf ROOT` failed in `held/`, and 695 to 1,536 files were collected unread. 0.3.1 does it too.
  A deletion of the private folder at five files a second collected all 20 that were held.
- **Cause:** Held files came again only if the whole private folder went. But the collector itself keeps that from going: it puts more files in `held/`, and makes the lock
  and the cursor again. A held file that was gone then counted as removed by the bank.
- **Fix:** `HeldDeletions` judges held files apart from the inbox's, once none has gone for five looks. They are held again if the lock or cursor was deleted meanwhile,
  or if a file that came into `held/` just then is still there. The cursor keeps both signs across a stop. Files that were seen to be moved away are left out.
  A file also counts as held because it is in `held/`: a new cursor had forgotten that, and did not fetch it again when the folder went.
- **Test:** `InboxGoes.AndSoAlmostDoesTheFolderOfHeldFilesWhileItIsFilled`, `AndSoAlmostDoesThePrivateFolderSlowlyInAnyOrder` and `AndThenTheCursorAndThenItsFolder...`.
  `AndAJobThatSortsHeldFiles...` and `AndHeldFilesThatAreDeletedToMakeRoom...` guard plain use.
- **Cost:** Someone who deletes some held files while others are coming, or within five seconds of removing the cursor, must delete them again. One more inotify watch for a peer
  that has had held files, and one more key in the cursor, which older releases ignore. An `rm -r` that is interrupted before it reaches the lock or cursor [still looks like the bank's own](interrupted-rm-collects-held-files.md).
- **Options that lost:** Counting no deletion that overlaps a refill never ends beside a job that empties `held/`, or on a disk too small for all the files.
- **Closed since:** Deleting no longer collects: see [explicit hot folders](../explicit-hot-folders.md). Its tests gave way to `InboxGoes.BitByBitWithAnyOtherFolderAmongArrivalsReadsAndRestarts`.

# A held file was lost if another machine moved it into the inbox just before an `rm -r`

- **Found by:** The author of [the fix for such a move on the same machine](held-file-moved-in-and-deleted.md), as a case that it left.
- **How it showed:** In a unit test with no watch, a held file was moved into the inbox and deleted between two looks. The inbox went a look later, and the file was collected unread.
- **Cause:** Only the watch knew that a file passed through the inbox, and another machine's calls raise no events. So it counted as deleted from `held/`.
- **Wrong guess:** That the looks find the same as when the bank deletes it from `held/`. A file that passes through the inbox changes that folder's times.
- **Fix:** A held file that goes while the inbox changes, and was not seen to leave `held/`, is held again if the inbox goes before the deletion has counted.
  The watch now sees deletions too, so one in the inbox shows that the file came there, whoever moved it.
- **Test:** `InboxGoes.AgainJustAfterAHeldFileWasMovedIntoItUnseenAndDeleted`, which now lets the file system's clock tick before the move, as it does between real looks, and
  `AlmostJustAfterAHeldFileWasMovedIntoItUnseenAndDeletedOnThisMachine`. `AgainButAHeldFileIsNotHeldAgainIfItsRemovalWasSeenOrTheInboxWasQuiet` guards plain use. None runs on real NFS.
- **Cost:** One more `statx` for each look, and one more event for each deletion. A held file that is removed unseen, in a second in which the inbox changes, comes back if the inbox goes within five more.
  An `rm -r` that runs on the other machine too, and fails, is [still open](failed-rm-collects-unread.md), as for any file.

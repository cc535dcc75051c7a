# A held file is lost if another machine moves it into the inbox just before an `rm -r` (open)

- **Found by:** The author of [the fix for such a move on the same machine](held-file-moved-in-and-deleted.md), as a case that it leaves.
- **How it showed:** In a unit test with no watch, a held file was moved into the inbox and deleted between two looks. The inbox went a look later, and the file was collected unread.
- **Cause:** Only the watch knows that a file passed through the inbox, and another machine's calls raise no events. So it counts as deleted from `held/`.
- **Tried:** Nothing. The looks find the same as when the bank deletes it from `held/`, after which it must stay removed though the inbox goes.
- **Test:** `InboxGoes.AgainJustAfterAHeldFileWasMovedIntoItUnseenAndDeleted`, which is expected to fail.

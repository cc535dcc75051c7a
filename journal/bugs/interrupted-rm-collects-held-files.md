# An `rm -r` that is interrupted among the held files collects them

- **Found by:** The author of [the fix for an `rm -rf` of all the hot folders](rm-rf-collects-held-files.md), as a case that it leaves.
- **How it showed:** In a unit test, one of two held files was deleted, and the lock and cursor stayed. That file was collected unread.
- **Cause:** `HeldDeletions::judge` has two signs of an `rm -r`: a lost lock or cursor, and a fresh file that was spared. This one gives neither.
- **Tried:** Holding deleted files again whenever another held file is left. This test then passes, but nobody can work through `held/` a part at a time: what they delete keeps coming back.
  `AndAJobThatSortsHeldFiles...` and `AndHeldFilesThatAreDeletedToMakeRoom...` fail, and in the second the disk would never have room for the rest. It was undone.
- **Why no rule tells:** An `rm -r` of `held/` that is stopped after one file has opened the folder, listed it and unlinked that file. So has someone who lists it and deletes one that the bank has had,
  as status asks. A guard file would help only if `rm` met it first, and the file system chooses that order.
- **Test:** `InboxGoes.AndAnRmOfThePrivateFolderIsInterruptedAmongTheHeldFiles`, which is expected to fail.
- **Closed since:** Deleting no longer collects: see [explicit hot folders](../explicit-hot-folders.md). Its tests gave way to `InboxGoes.BitByBitWithAnyOtherFolderAmongArrivalsReadsAndRestarts`.

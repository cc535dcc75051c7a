# An `rm -r` that lists the inbox between the moves of two held files collects the first

- **Found by:** The author of [the fix for one such move](held-file-moved-in-before-the-deleting.md), as a case that it leaves.
- **How it showed:** In a unit test, two held files were moved into the inbox. The first was deleted, the second kept the folder in place, and no new batch came. The first was collected unread.
- **Cause:** `Deletions::has_failed` takes the deletion of a file that was just moved in to show a listing after the moves.
- **Why no rule tells:** `mv held/* inbox/PEER`, and then `rm` of one that the bank has had, makes the same calls. That is plain use after a hold.
- **Tried:** Counting every such move as an arrival. It holds this file, but also the discarded one, and `AndOneOfTheHeldFilesIsDiscardedJustAfterAllWereMovedIntoView` fails.
- **Test:** `InboxGoes.AlmostThoughItIsListedBetweenTheMovesOfTwoHeldFiles`, which is expected to fail.
- **Closed since:** Deleting no longer collects: see [explicit hot folders](../explicit-hot-folders.md). Its tests gave way to `InboxGoes.BitByBitWithAnyOtherFolderAmongArrivalsReadsAndRestarts`.

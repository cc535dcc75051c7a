# An `rm -r` that is interrupted among the held files collects them (open)

- **Found by:** The author of [the fix for an `rm -rf` of all the hot folders](rm-rf-collects-held-files.md), as a case that it leaves.
- **How it showed:** In a unit test, one of two held files was deleted, and the lock and cursor stayed. That file was collected unread.
- **Cause:** `HeldDeletions::judge` has two signs of an `rm -r`: a lost lock or cursor, and a fresh file that was spared. This one gives neither.
- **Tried:** Nothing. Someone who has had that file, and deletes it as status asks, makes the same calls.
- **Test:** `InboxGoes.AndAnRmOfThePrivateFolderIsInterruptedAmongTheHeldFiles`, which is expected to fail.

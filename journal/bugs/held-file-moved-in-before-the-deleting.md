# A held file that is moved in before a failed `rm -r` deletes, or before a restart, has the deleted files collected (open)

- **Found by:** The author of [the fix for a move after the deleting](held-file-moved-in-after-failed-rm.md), as two cases that it leaves.
- **How it showed:** In a unit test, two unread files were deleted and a new one was spared, as by an `rm -r` that fails. An older held file was moved in a look before the
  deleting, or after it and a look before a restart. Each time, the two were collected once that file was removed.
- **Cause:** An older file that was spared shows a reader. `Collector::judge_shown` leaves out only those that it saw come into view once the deleting had begun, and keeps them only in memory.
- **Tried:** Nothing. A fix would remember such moves for as many looks as a listing may take, and keep them in the cursor.
- **Test:** `InboxGoes.AlmostThoughAHeldFileIsMovedIntoItBeforeTheDeletingOrARestart`, which is expected to fail in both cases.

# A held file that was moved in before a failed `rm -r` deleted, or before a restart, had the deleted files collected

- **Found by:** The author of [the fix for a move after the deleting](held-file-moved-in-after-failed-rm.md), as two cases that it left.
- **How it showed:** In a unit test, two unread files were deleted and a new one was spared, as by an `rm -r` that fails. An older held file was moved in a look before the
  deleting, or after it and a look before a restart. Each time, the two were collected once that file was removed.
- **Cause:** An older file that was spared shows a reader. Only those that came into view once the deleting had begun were left out, and they were kept only in memory.
- **Fix:** The cursor keeps the files that were moved in, for the five looks that a listing may take and through any deleting that begins by then.
- **The same mistake elsewhere:** Such a file also counted as spared when the deleting was done during a stop. And it can make an `rm -r` fail by itself, with no new batch. Both are fixed.
- **Test:** `InboxGoes.AlmostThoughAHeldFileIsMovedIntoItBeforeTheDeletingOrARestart` and the first two of `HeldFileMovesIn`. The other two, and `AndOneOfTheHeldFilesIsDiscarded...`, guard plain use.
  On real processes, with `rm -ri`, 0.3.2 held nothing for a move before the deleting, before a restart or with no new batch. Both files are now held in each case.
- **Cost:** One more key in the cursor, which older releases ignore. Someone who discards files unopened within five seconds of moving a held one in gets them in `held/`, if no other older file is left.
  If they discard one of those that they moved in, that also takes a new batch just then. [One case stays open](rm-lists-between-two-moves.md) for that reason.

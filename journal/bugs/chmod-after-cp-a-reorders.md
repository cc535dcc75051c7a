# A `chmod -R` after a `cp -a` reordered marked files

- **Found by:** an independent tester (a model), on the hot folders' latest fixes.
- **Showed:** during a stop, eight files were written and marked, a ninth came by `cp -a DIR/.`, and `chmod -R` ran. They went in the order of their names. No release had it.
- **Cause:** [a fix](cp-a-reorders-moved-files.md) took the folder's change time for its last change of names, once its date was set back. The `chmod` moved that too, so it passed for a move of every marker.
- **Fix:** the latest birth among the names counts instead, which no `chmod` moves.
- **Test:** `DropFolderTest.NorOneThatFollowsACopyWhichSetTheFoldersDateBack`.
- **Cost:** a move that is later than every birth, and is followed by a copy that brings no new file, passes for a `chmod`, as in 0.3.1. That is the earlier bug's open half.

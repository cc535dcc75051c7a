# `chown -R` reordered marked files

- **Found by:** An independent tester (a model), on the latest fixes.
- **How it showed:** While `folders` was stopped, a `chown -R` made the file that was written last go first.
- **Cause:** [A fix](old-marker-overtakes.md) took a marker's change for a move if the folder changed later, and `chown -R` changes the folder last.
- **Fix:** It compares with the folder's write time, which only a change of names moves.
- **Test:** `DropFolderTest.NorDoesAChangeOfModeThatEndsWithTheFolder`.
- **Cost:** None.

# With a lost cursor, files that were being imported came again

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** the importer went on moving files to `done` while the folders caught up, and got some of them twice.
- **Cause:** `done` was listed once, at the start, and the inbox was checked later. A file that moved in between was in neither.
- **Fix:** the start lists `held`, the inbox and `done`, in that order, and notes where each file will be in `done`. Each batch is then looked for in the order in which files move. A restored cursor takes the same path.
- **Test:** `InboxGoes.NeverButTheCursorDoesAndNorDoesAFileThatIsDoneWhileTheFoldersCatchUp`.
- **Cost:** Two more listings at a start.

# `receive` took a file in its folder for one that it had printed

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** with the cursor removed, or in a copy of the folder, a file that was in view and unprinted was collected with no doubt.
- **Cause:** a twin ended the doubt. That is right for the hot folders, whose hand-over is the folder itself.
- **Fix:** for `receive`, an uncollected twin is in doubt, unless its stand-in says that it was never printed. `again` prints the twin, and makes no second copy.
- **Test:** `FilesInDoubt.AFileInTheFolderIsNoRecordThatItsPathWasPrinted`.
- **Cost:** a question to the staff.

# A file in doubt was collected once a clean-up had removed it

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** `files settle again` promised the file, and `receive` collected it unprinted and exited with 0.
- **Cause:** `Doubts::review` took a file that had left the folder for one that was imported.
- **Fix:** only a settlement, or another collector's collection, ends a doubt. `again` fetches a file that is gone. A file that goes before its line is in doubt too.
- **Test:** `FilesInDoubt.AFileThatLeavesTheFolderStaysInDoubtAndComesAgainIfTheStaffSaySo` and `AFileThatLeavesTheFolderBeforeItsLineIsInDoubt`.
- **Cost:** an importer that takes an unprinted file from the folder now causes a doubt. So at a clean stop, or when its reader goes, `receive` takes the unprinted files back out of view.
- **Wrong guesses:** to wait for room in the output before each move. That misses a reader that goes in the middle of a run.

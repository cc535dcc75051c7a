# An interrupted `rsync -aP` had half a file delivered

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** the peer got 2 MB of `pay.csv` with a receipt, and then all 4.8 MB from the second run. A marker left from an earlier file let it through `--require-ready` too.
- **Cause:** with `--partial`, rsync renames in what it has, and dates it in the first second of 1970. The rename passed for its word, and any marker was later than that date.
- **Fix:** a file with that date waits for a marker made after it came. The same mistake elsewhere: a file that the watch saw written after its marker is not vouched for, whatever date it is then given, [unless the marker is a copy too](tar-strands-marked-files.md).
- **Test:** `DropFolderTest.NorIsTheRenameOfAnInterruptedRsync...` and `NotEvenIfItsWriterThenDatesItBack`.
- **Cost:** a whole file that is dated so, or is copied in after its marker with `cp -p`, waits with a notice. A writer that renames half a file in under an ordinary date has still given its word, and [`rsync -P` with no `-t` does](rsync-without-times-sends-half-file.md).

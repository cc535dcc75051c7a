# After a power loss, `receive` printed hundreds of paths again with no warning

- **Found by:** an independent tester (a model), on client histories with power cuts.
- **Showed:** an ext4 volume lost power after 300 paths of a backlog had been imported. The next run printed all 300 as new.
- **Cause:** the folders were synced only after a whole group, so the moves into view and their stand-ins were undone.
- **Fix:** both folders are synced before each path is printed. That also stores that the one before it was.
- **Test:** `PowerLoss.OnlyTheLastPathIsAnnouncedAgainAndWithAWarning`.
- **Cost:** `receive` syncs two folders for each file. A tester measured 2,002 files of 3 kB on a busy machine: 7 s in place of 1 with flushes of 1 ms, and 25 to 29 s in place of 1.6 with 5 ms. The hot folders print nothing, and pay nothing.

# An interrupted `rsync -P` with no `-t` has half a file delivered

- **Found by:** an independent tester (a model), on the hot folders' latest fixes.
- **Showed:** the peer got 2 MB of `pay.csv`, and then all 4.8 MB from the second run. The changelog said that this was fixed.
- **Cause:** [the fix](interrupted-rsync-sends-half-file.md) knows the half file by its date of 1970, which rsync sets only with `-a` or `-t`.
- **Open:** under `strace`, an interrupted run and a whole one do the same to the file: make `.NAME.XXXXXX`, set its mode, and rename it. Nothing in the folder tells them apart.
  Distrusting every rename from such a name would stop every plain `rsync`, and each program that uses `mkstemp` as the manual allows, so that was not done. The manual and the changelog now say which options are safe.
- **Test:** `DropFolderTest.NorOfOneThatKeepsNoTimes`, expected to fail.
- **Closed since:** A file now needs its checksum: see [explicit hot folders](../explicit-hot-folders.md). The test is `tests/api/broken_copies_test.py`.

# A name that the file system refused stopped the inbox

- **Found by:** an independent tester (a model), as a lead from the code. A test then showed it.
- **Showed:** where a `:` is not allowed, as on some SMB shares, a batch named `12:30.csv` could never be saved, and nothing after it came.
- **Cause:** names were made safe for scripts, and not for every file system.
- **Fix:** a refused name is tried again with all but plain ASCII percent-encoded. Encoding each `:` would have renamed files where it works.
- **Test:** `CollectorFaults.ANameThatTheFileSystemRefusesStopsNothing`, which makes the rename fail. No SMB server was used.
- **The same elsewhere:** the batches of a very old backup, which go straight to `held/`. `CollectorFaults.AnAwaitedBatchIsHeldThoughTheFileSystemRefusesItsName` shows it.
- **Cost:** none.

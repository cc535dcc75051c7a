# Going back to 0.4.1 skipped an unprinted file, and handed over files in doubt

- **Found by:** an independent tester (a model), on upgrades.
- **Showed:** after a clean stop in a backlog, and with five files in doubt.
- **Cause:** the private folder's format had changed under one version of the cursor.
- **Fix:** a cursor with unshown batches or doubts has version 2, which earlier releases refuse. Any other keeps version 1, so the way back stays open.
- **Test:** `CursorTest.OnlyOneWithNoUnshownBatchAndNoDoubtHasTheVersionThatEarlierReleasesRead`.
- **Cost:** a backlog must be handed over before a collector goes back.

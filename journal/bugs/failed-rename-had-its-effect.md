# A rename that failed after it had its effect doubled or skipped a file

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** with a library that stood for a restarted NFS server, the hot folders showed a file twice, and `receive` collected it unprinted.
- **Cause:** a failed move counted as no move.
- **Fix:** after a failure it looks at both names. If only the new one is there, the file has moved. If neither is, the batch is in doubt.
- **Test:** `FilesInDoubt.AMoveThatFailsAfterItHasHadItsEffectLosesAndDoublesNothing`.
- **Cost:** one more `lstat` for each file, which tells a clean-up before the move from one during it.

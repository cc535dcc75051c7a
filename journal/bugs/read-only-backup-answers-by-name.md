# An old backup on a read-only disk answered look-ups by name

- **Found by:** A lead from an independent tester (a model), shown by a test.
- **How it showed:** An id had been used again since the backup. A gateway that was started on that backup, mounted read-only, gave the earlier batch and its receipt.
- **Cause:** A failed disk never catches up, so it was excused from that wait.
- **Fix:** It answers `507`. A sender answers again once it has compared chains in memory. Lists, reads by number and bundles work as before.
- **Test:** `OldDisk.AReusedNameIsNotAnsweredForFromAReadOnlyDisk`. `Damage.ADiskThatTurnsReadOnlyStillServesItsBatchesAndReceipts` had asked by name with no peer to compare with, and now asks as a bundle does.
- **Cost:** Those look-ups.

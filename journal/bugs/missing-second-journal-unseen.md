# A missing `second-journal` passed `store check`, and was not logged

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** the check exited with 0. Nothing was lost, and the start mended it.
- **Cause:** older journals have no second file, so its absence was never reported.
- **Fix:** it is reported for a journal of the present version, unless a crash came while that was first being made.
- **Test:** `Damage.EitherOfTheJournalsFilesIsMissed`.
- **Cost:** none.

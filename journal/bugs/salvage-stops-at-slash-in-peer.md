# Salvage stopped at a peer whose name has a slash

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** for `Nord A/S` it ended with "cannot rename .unfinished".
- **Cause:** the name went into the file's name as it was.
- **Fix:** `/` and `%` are percent-encoded there.
- **Test:** `Damage.BatchesAreSalvagedWhateverThePeersAreCalled`.
- **Cost:** none.

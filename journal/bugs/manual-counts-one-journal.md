# The manual and two tests counted one of the journal's two files

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** a lone batch took 677 bytes of the vault's disk where the manual said 650. The page on upgrading asked room for one more journal, where two are written.
- **Cause:** when the second file came, the tests left it out of their sums.
- **Fix:** they count the whole disk, and the manual says 680 bytes and two journals.
- **Test:** `Vault.TakesTheRoomThatTheManualStates` and `Retention.BytesGoOnlyAfterCollectionAndNamesLater`. The second allowed 10,000 bytes with one file, and now 13,000 with both, which is 6,500 with one.
- **Cost:** none.

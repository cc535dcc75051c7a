# Damage to the journal's last block passed for a torn write

- **Found by:** an independent tester (a model), on the store.
- **Showed:** with the last 4 KiB of a sender's journal zeroed or cut off, `store check` said that all was sound, and 44 of 143
  accepted batches became `404`.
- **Cause:** the only witness of the last synced frame was an empty frame right behind it, in the same block.
- **Fix:** the header holds the synced length, written after each sync. The empty frame is gone. Damage to the first block
  destroys the snapshot, which was always noticed.
- **Test:** `Damage.AJournalThatHasLostItsEndIsNotTakenForATornOne`.
- **Cost:** the stored format is version 3, and each commit syncs one more page.
- **Then:** the length reached the disk only with the next commit, so a power cut *and* damage could hide the one last commit.
  Syncing it would have made that a refusal to start. The same sync now goes to a
  [second file](collected-damage-blocks-refill.md), and the commit survives. Only a file that is alone syncs its length.
  The test is `Journal.APowerLossAndThenDamageToItsEndHideNoGroup`.
- **Not chosen:** the length in the `in-use` file. It costs no page, but lags by 30 s, and has to say which journal it is about.

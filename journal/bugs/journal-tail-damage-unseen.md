# Damage to the journal's last block passed for a torn write

- **Found by:** an independent tester (a model), on the store.
- **Showed:** with the last 4 KiB of a sender's journal zeroed or cut off, `store check` said that all was sound, and 44 of 143
  accepted batches became `404`.
- **Cause:** the only witness of the last synced frame was an empty frame right behind it, in the same block.
- **Fix:** the header holds the synced length, written after each sync. The empty frame is gone. Damage to the first block
  destroys the snapshot, which was always noticed.
- **Test:** `Damage.AJournalThatHasLostItsEndIsNotTakenForATornOne`.
- **Cost:** the stored format is version 3, and each commit syncs one more page. The length reaches the disk with the next commit
  or the kernel's next flush, so a power cut *and* damage can still hide the one last commit.
- **Not chosen:** the length in the `in-use` file. It costs no page, but lags by 30 s, and has to say which journal it is about.

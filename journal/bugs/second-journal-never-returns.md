# A journal that a full disk left in one file stayed so

- **Found by:** an independent tester (a model), on the store, as a lead.
- **Showed:** after a start on a full disk with two files that differed, `second-journal` did not come back when there was room. Damage to `journal` then stopped the next start.
- **Cause:** only a journal that had grown by 4 MiB of waste was written afresh, which a quiet gateway takes weeks to reach.
- **Fix:** a journal in one file is written afresh at the first commit with room for two.
- **Test:** `Damage.AJournalThatAFullDiskLeftInOneFileHasTwoOnceThereIsRoom`.
- **Cost:** one snapshot.

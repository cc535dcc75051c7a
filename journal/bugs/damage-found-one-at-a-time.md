# Each run of `send` mended only one damaged batch

- **Found by:** an independent tester (a model), on the store.
- **Showed:** with several pending batches damaged in place, the fork asked for the first. A repeat of the others was thrown away, and the session forked again at the next.
- **Cause:** only the stream read a batch, and it stops at the first that is damaged.
- **Fix:** that starts a search of the later pending batches, off the loop.
- **Test:** `RottenSpool.OneRepeatOfEachMendsSeveralThatAreDamagedInPlace`.
- **Cost:** one more read of that session's backlog, after damage. A repeat that overtakes the search still needs another.

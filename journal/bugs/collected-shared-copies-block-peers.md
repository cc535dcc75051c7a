# One peer that was down stopped `send --all` for the others

- **Found by:** an independent tester (a model), on the store.
- **Showed:** A peer that had collected everything got `429`, until its copies were a day old.
- **Cause:** Its collected copies counted against its share. But another peer still needed those bytes, so the total that could give way was 0, and none was tried.
- **Fix:** When nothing else can give way, the session's own collected copies do.
- **Test:** `SharedBytes.OnePeersCollectedCopiesGiveWayThoughAnotherStillNeedsTheBytes`.

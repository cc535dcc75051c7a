# After a power loss, one flipped bit dropped a second's accepted batches

- **Found by:** an independent tester (a model), on the store.
- **Showed:** 20 batches with a `202` were gone, `store check` exited with 0, and a new batch took the first one's number.
- **Cause:** since [one sync for each commit](../one-sync.md), a commit's record was for a second only in its trailer. Damage to that, or to the last commit's chunks, read as a torn write.
- **Fix:** no trailers are written. A commit syncs its chunks, and then both files of the journal. The trail of a store that 0.4.0 left is still read, and a trailer with a bad body and another behind it is reported as damage.
- **Not chosen:** two copies of each trailer. A flipped bit in the last commit's chunks would still look like a torn write: only a second sync tells them apart.
- **Test:** `Commits.NoFlippedBitAfterAPowerLossDropsOneThatWasConfirmed`, and `LostJournalEnds.*`, which now read files that 0.4.0 wrote. The test that counted one sync for each commit counts three.
- **Cost:** three syncs in turn for each commit. [That page](../one-sync.md#layouts) measured 9.4 ms against 4.0 for a lone client on a busy disk. The format is the same.

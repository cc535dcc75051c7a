# A bad sector with no batch in it stopped a start and `store salvage`

- **Found by:** an independent tester (a model), on the store.
- **Showed:** both files of the journal and all 20 pending batches were sound, and nothing could read them out.
- **Cause:** after each file's last frame, the reader searched 8 MiB of a segment for a trailer. A read error there counted as the journal's.
- **Fix:** [frames name no trailer](flipped-bit-after-a-power-loss.md), so reading the journal reads no segment.
- **Test:** `Commits.TheJournalIsReadThoughNoSegmentCanBe`.
- **Left:** the first start on a store of 0.4.0 still searches, and stops at a bad sector, since a confirmed commit may lie in it.

# A bad sector with no batch in it stopped a start and `store salvage`

- **Found by:** an independent tester (a model), on the store.
- **Showed:** both files of the journal and all 20 pending batches were sound, and nothing could read them out.
- **Cause:** after each file's last frame, the reader searched 8 MiB of a segment for a trailer. A read error there counted as the journal's.
- **Fix:** [frames name no trailer](flipped-bit-after-a-power-loss.md), so reading the journal reads no segment.
- **Test:** `Commits.TheJournalIsReadThoughNoSegmentCanBe`.
- **Later:** a store of 0.4.0 must still be searched. `store salvage` now saves all that its journal has, and then says that the end is hidden. The test is `LostJournalEnds.WhatTheJournalHasIsReadThoughItsSegmentCannotBe`.
  Its first start still stops, and advises that command: a batch with a `202` may lie in the sector, and later ones must not pass it.

# A version that was never published misled `bill`

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** No note for a bank on an old map's prices, and a gap for days long before a bank had joined.
- **Cause:** It took versions to be consecutive, and each absent one for lost.
- **Fix:** It looks for the nearest map that was kept, over up to 100 versions. An absent one counts as lost only if a page names it.
- **Test:** `BillTest.NotesABankThatKeepsOldPricesThoughTheVersionBetweenWasNeverPublished` and `LacksNoDayBeforeABankJoinedUnlessALostMapWasInUse`.
- **A wrong guess:** That the earlier map then stands until the later. An older test showed that a revocation in between must end its bank's days.
- **A second tester (a model)** showed that this fix named a false gap for a bank that had left in a lost map. The earlier map now ends where a page first names a lost one: `BillTest.NorAnyAfterItLeftInALostMap`.
- **Another tester (a model)** showed the opposite, which is still open: banks that left only after the lost map, and had no other peer, are not missed. Without that map the two look the same. `BillTest.LacksABankThatLeftOnlyAfterALostMap` is expected to fail.
- **Why no rule in `bill` can tell** (an argument, and no attempt): versions 1 and 3 are kept, and the banks' sessions end either in 2 or in 3. Version 3 does not say when a session ended, and keeps no digest of one that was removed.
  Other banks' views of version 2 show only their own sessions, so their pages can give no more than its root. A gap would be false in the first history. Only a map that dated each session's end could tell them apart, which is a new format for the map.

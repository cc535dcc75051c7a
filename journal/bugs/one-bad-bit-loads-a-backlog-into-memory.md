# One bad bit loads a whole backlog into memory (open)

- **Found by:** an independent tester (a model), on upgrades, backups and groups.
- **How it showed:** Two million small batches waited for a peer that was down, and one bit of the first went bad. When the peer returned, the gateway grew from 107 MB to 1.2 GB, and to 1.8 GB when the batch was sent again. Another peer's receipts stopped for 4.7 and 7.5 s.
- **Cause:** There are two. `Reconciliation` read each later entry into memory, on the loop, and copied each into the fork's list of batches in doubt, at each start and each new stream. And a slice cannot be changed, so new bytes for an archived batch bring every later name back from the archive.
- **Fix of the first:** If only pending bytes are lacking, nothing is sorted. All from the first such batch on are in doubt, so the fork keeps no list, and each page is read from the book.
- **Still open:** The second, once, when the batch is sent again. `fork resolve` also loads the backlog, which it must renumber. A record of new bytes for an archived entry would avoid the first of those. Earlier releases could not open such a store, and salvage, the scrub and the slices' duplicates would all have to follow that record. It was not tried.
- **Test:** `test_one_bad_bit_does_not_load_the_backlog_behind_it`, with 600,000 batches. It fails outright if the fork loads them, and is expected to fail when the batch is sent again.

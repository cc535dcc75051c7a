# One bad bit loads a whole backlog into memory (open)

- **Found by:** an independent tester (a model), on upgrades, backups and groups.
- **How it showed:** Two million small batches waited for a peer that was down, and one bit of the first went bad. When the peer returned, the gateway grew from 107 MB to 1.2 GB, and to 1.8 GB when the batch was sent again. Another peer's receipts stopped for 4.7 and 7.5 s.
- **Cause, from reading the code:** `Reconciliation` reads each later entry into memory, on the loop, and copies each again into the fork's list of batches in doubt. Only collected batches are bounded. That recurs at each start and each new stream, until the batch is sent again.
- **Fix:** None was tried.
- **Test:** `test_one_bad_bit_does_not_load_the_backlog_behind_it`, expected to fail. It has 600,000 batches, and checks only the memory. It passes with no bad bit.

# Workers multiply a refilled file

- **Found by:** an independent tester (a model), on workers and lost disks.
- **How it showed:** A wiped sender with four workers fetched a file that it had sent to four peers once for each worker. The spool filled, two batches stayed on one disk, and new ones got `429`.
- **Cause:** The [earlier fix](refill-multiplies-a-shared-file.md) looked for the same bytes only in the worker's own store.
- **Fix:** Fetched bytes are offered to the other stores, as uploaded ones are. Looking for an offer and making one are a single step, so of copies that arrive at once only one is kept.
- **What is left:** Offers end with the process. After a restart in the middle of a refill, the workers that still lack the file keep one more copy between them.
- **Test:** `test_several_workers_fetch_a_file_for_many_peers_back_once`.

# Hot folders send a departed bank's waiting file to another firm that gets its id (open)

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a bank left, and a file waited in `sending/`. A map that was signed from scratch gave the id to another firm, which then got the file.
  `map sign --previous` refuses such a map.
- **Cause:** only the store's book remembers the firm, and only once it has held a batch. A lost disk forgets it. The folders keep no identity of the peer.
- **No fix has been tried.** The folders would have to save the peer's keys with each file that they take, and follow changes of keys as the store does.
  To hold every file that gets `404 unknown_peer` would miss folders that were stopped meanwhile, and would fail files whose session returns.
- **Test:** `test_a_file_that_waits_for_a_bank_does_not_go_to_another_firm_with_its_id` in `tests/api/folders_test.py`, which is expected to fail.

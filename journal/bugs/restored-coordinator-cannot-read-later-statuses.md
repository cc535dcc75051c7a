# A restored coordinator refused the map that every node ran

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** That map added a bank and needed a newer wire, and a member of a group was down. 0.4.0 took it.
- **Cause:** The guard for old nodes gives way if most nodes have the map. But their statuses named the new bank, and were refused unread.
- **Fix:** The root of a status is noted before the rest is read.
- **Test:** `test_a_restored_coordinator_takes_the_map_in_use_though_it_adds_a_bank`.

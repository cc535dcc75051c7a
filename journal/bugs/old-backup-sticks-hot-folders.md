# A receiver on a backup older than the sender's names stayed stopped

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The backup had one uncollected batch, which the bank had since read. The sender waited for its
collection, the hot folders got `409 forked` and reported nothing, and status advised resolving a fork.

**Cause.** Nobody can check that such a disk's batches lead to the chain that the bank has read since, so a collection
that names that chain is refused. A new cursor would have handed them over again.

**Fix.** The sender's position says which collection it awaits, and `GET /v1/inbox/PEER/collected` passes that on. The
collector saves those batches in `held/`, says so, and collects them under their own chain. Collecting them unseen would
be right nearly always, and would lose them when the disk is from another chain.

**Test.** `tests/api/collecting_test.py`: `test_hot_folders_get_a_gateway_past_a_backup_...`,
`tests/custody/collection_test.cc`, and `tests/bank/collector_faults_test.cc`:
`TheUncollectedBatchesOfAVeryOldBackup...`.

**Cost.** The copies stay until someone deletes them.

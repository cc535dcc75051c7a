# A group's owners each promised the same free space

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** Three peers each sent 250 MB at once to three owners with disks of 600 MB. Every disk filled, no batch ended, and no shard was served, even after a restart.
- **Cause:** Room was reserved in each process, though every member's copies go to the same disks.
- **Fix:** Each heartbeat says what its member has promised, and the others count that against any batch of over 2 MiB. It stays counted for 2 to 4 s more, until its bytes show in their measure of the disk. If two promise the same room at once, the one with the higher number waits, or refuses its upload.
- **Test:** The `SharedDisk` tests. `test_two_owners_do_not_both_take_a_batch_where_only_one_fits` runs real members, but the race failed it in only 1 of 4 runs before.
- **Cost:** On a disk that is nearly full, a large batch counts twice for up to 4 s, so another large one may wait or get `429`. Members of 0.3.1 tell nothing.
- **Rejected:** A fixed share of the disk for each owner, which would lower the largest batch to a third. Letting the batch with the least left go first: each member's own figure is the freshest, so each would think it was first.
- **What failed:** The first fix counted promises against every batch. An independent tester (a model) got `429` for batches of one byte, with 250 MB free. Counting only unfilled ones was not enough, since an owner also promises room that it is about to give back. `SharedDisk.ButASmallBatchIsNotHeldUp` guards that.

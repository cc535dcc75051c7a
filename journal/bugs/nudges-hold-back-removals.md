# On a tight disk, a shard's third copy never gave back collected batches

- **Found by:** The full test run, before any release. [The fix for small batches](small-batches-overfill-the-disks.md) had caused it.
- **How it showed:** Two peers each had a batch of 250 MB for a group with disks of 500 MiB. The bank collected one, and the other waited for good with `inbox_full`.
- **Cause:** Operations that nothing waits for are shipped 500 ms after the last shipment. That fix asked a tight disk for its room every 500 ms, by an empty shipment, which put them off each time.
- **Fix:** The wait counts from the last shipment that had operations.
- **Test:** `Ailing.AskingATightDiskForItsRoomHoldsBackNoRemoval`. The first case, `test_two_owners_do_not_both_take_a_batch_where_only_one_fits`, failed every time before.
- **Cost:** None.
- **Wrong guesses:** That the retained copy did not give way, and that a promise of room was stale.

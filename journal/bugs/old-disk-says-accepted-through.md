# An old disk gave `accepted_through` for a channel that had left

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** A restored sender said `accepted_through: 1`, though batch 2 had its receipt.
- **Cause:** A session that has left has nobody to ask, so it counted as confirmed.
- **Fix:** The page leaves the field out unless the chain was compared in this run, as an inbox's page does.
- **Test:** `test_no_batch_is_denied_by_an_old_disk_once_its_channel_has_left_the_map`.

# `store check` and `store salvage` did not read a member's folder

- **Found by:** an independent tester (a model), as a lead.
- **Showed:** on a member's `data_dir`, both said that there is no journal, though the alert `DiskFailed` tells the operator to run the check.
- **Cause:** they knew only a lone gateway's layout.
- **Fix:** they go through the copies that the member's `group` file names, and one shard's damage does not keep the others from being read. The check leaves out a follower's copy, which is never synced and never trusted after a start.
- **Test:** `test_the_folders_of_a_group_are_checked_and_salvaged_too`, in `tests/mesh/store_test.py`.
- **Cost:** none.

# A standby showed again the files that were imported behind an unread one

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** after the gateway lost its disk, the standby had only the unread file in doubt.
- **Cause:** the hot folders took the lease with their last *unread* batch, and a claim replaces what the gateway presumes.
- **Fix:** they give the last uncollected batch that they have handed over.
- **Test:** `test_a_standby_doubts_the_files_that_were_imported_behind_an_unread_one_though_the_disk_is_lost`.
- **Cost:** none.

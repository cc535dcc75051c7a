# The hot folders filled the audit log after a bank had left

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** 73 MB of refusals a day, until they were restarted.
- **Cause:** an inbox's job never ended.
- **Fix:** while a complete list of peers lacks the inbox, its job releases the lease and asks for no batch.
- **Test:** `test_hot_folders_stop_asking_for_an_inbox_that_has_left_the_map`.
- **Cost:** none.

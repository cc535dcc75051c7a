# `send --after` let a file pass, if a pending repeat came before it

- **Found by:** an independent tester (a model), as a lead from reading the code.
- **Showed:** `send PEER rates last --after missing` delivered `last`, if `rates` had been sent before and had no receipt yet.
- **Cause:** each file names the one before it in `After`. A repeat is accepted whatever it names, and its `202` looks like that of a new batch.
- **Fix:** only a file that the gateway did not know takes the place of the batch that the user named.
- **Test:** `test_a_repeated_pending_file_does_not_stand_in_for_the_batch_that_after_names` in `tests/api/sending_test.py`.
- **Cost:** one more lookup for each large file.

# A salvaged batch with a file name could not be sent again

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** `send --id` got `409`, with the advice to give the batch a new name, which would have delivered it twice.
- **Cause:** the file name is part of a batch's label, and `send` could not set it.
- **Fix:** `send --name` does. When only the file name differs, the refusal gives the one to repeat.
- **Test:** `SendingTest.test_a_batch_with_a_file_name_can_be_sent_again`.
- **Cost:** none.

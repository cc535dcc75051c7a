# The hot folders sent again a batch that the operator had dropped

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** if the fork was resolved before they saw it, or while they were stopped, the peer got the dropped file.
- **Cause:** the gateway kept no record of a drop, and an unknown id looks like a lost disk, after which sending again is right.
- **Fix:** the outbox's book records each dropped id with its hash, and a lookup by id shows them. The folders move such a file to `failed`. The
  records go once a later name is forgotten, and from then on the folders hold the file for that reason.
- **Test:** `SendingFaults.ABatchThatWasDroppedInAForkThatWentUnseenIsNotSentAgain`,
  `Repeating.ADroppedBatchIsRememberedForAsLongAsTheNamesOfItsTime`, and `test_folders_that_missed_a_fork_do_not_send_what_was_dropped` in
  `tests/api/sending_test.py`.
- **Cost:** a new kind of record, and a field in the API. The record is on the sender's disk alone: if that is lost too before the folders have
  looked, they send the file.
- **Tried:** asking more often only narrows the window. Holding every unknown file would end the recovery from a lost disk.

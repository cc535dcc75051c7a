# The hot folders sent again a batch that the operator had dropped

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** if the fork was resolved before they saw it, or while they were stopped, the peer got the dropped file.
- **Cause:** the gateway kept no record of a drop, and an unknown id looks like a lost disk, after which sending again is right.
- **Fix:** the outbox's book records each dropped id with its hash, and a lookup by id shows them. The folders move such a file to `failed`. The
  records go once a later name is forgotten, and from then on the folders hold the file for that reason.
- **Test:** `SendingFaults.ABatchThatWasDroppedInAForkThatWentUnseenIsNotSentAgain`,
  `Repeating.ADroppedBatchIsRememberedForAsLongAsTheNamesOfItsTime`, and `test_folders_that_missed_a_fork_do_not_send_what_was_dropped` in
  `tests/api/sending_test.py`.
- **Second fix:** that record is on the sender's disk alone, so the file was still sent if the disk was lost before the folders had looked. But a fork
  always leaves another batch in the chain, or takes one away. The folders now keep the chain at their position, and which files were accepted. An
  accepted file that the gateway has lost is sent again only if the chain since then has had none but their own. `DiskLostAfterAFork.*` shows it.
- **Cost:** a new kind of record, and a field in the API. A listing and a synced write for each group of files. Where another program sends to the
  same peer, or both gateways go back, a lost disk can hold files in `failed` that used to be sent again. A dropped file that is put in the outbox
  again is held once more if the folders restart before the gateway has accepted it.
- **Open:** a file whose acceptance the folders never heard of looks like one that was never submitted.
  `SendingFaults.AFileWhoseAnswerWasLostIsNotSentAfterAForkAndALostDisk` is expected to fail. Doubting those too would hold files after a plain kill,
  wherever another program sends. Only a record of the drop at the peer would close it, and that is not built.
- **Tried:** asking more often only narrows the window. Holding every unknown file would end the recovery from a lost disk.

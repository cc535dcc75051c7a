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
  same peer, or both gateways go back, a lost disk can hold files in `failed` that used to be sent again.
- **Third fix:** a file whose acceptance the folders never heard of looked like one that was never submitted, and was sent. The folders now record each try
  before they make it, with the gateway's epoch, which changes at each start and each time that it takes the peer's chain. In the same epoch, an unknown id
  was never accepted. In another, the file counts as accepted and lost. `SendingFaults.AFileWhoseAnswerWasLostIsNotSentAfterAForkAndALostDisk` and
  `AnswerLost.*` show it.
- **Its cost:** a field in the API, and one more synced write for each group. Where another program sends to that peer, such a file is
  held if the gateway restarts twice before the folders look again. Against a gateway of 0.3.0, which gives no epoch, so is any upload that got no answer.
- **It first held too much:** an independent tester (a model) restarted the gateway six times while `send` also sent, and 371 of 4,915 files were held. A gateway
  now also gives the epoch that its disk ran before, unless it has had to take the peer's chain, and that counts as the same. `AnswerLost.SoDoesTheNextOnTheSameDisk` shows it.
- **Tried:** asking more often only narrows the window. Holding every unknown file would end the recovery from a lost disk. An identity of the disk would
  survive in its backups. A record of the drop at the peer would go with the peer's disk, and needs both banks to upgrade.

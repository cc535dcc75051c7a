# A wiped sender learned names that it had forgotten

- **Found by:** An independent tester (a model), on recovery and the store.
- **How it showed:** An id that was used again after its retention got the old receipt, and was not delivered. With other bytes it
  got `409`. It took a sender that keeps names for longer than its peer.
- **Cause:** Names came back with no dates, so each counted as collected on the day of the wipe. [The peer's vault](peer-setting-cuts-name-retention.md)
  made that plain, since a quiet session's volume spans months. The same happened with a peer that keeps names for longer, and with equal
  settings a wipe could double a name's life.
- **Fix:** An answer with names says how long ago each was collected, and the vault keeps those times. The sender dates its book by them.
  A learned name that is already past its time means nothing from that moment, though ageing takes a while to remove it.
- **Test:** `OldDisk.AWipedSenderLearnsNoNameThatItHadForgotten`, `AWipedSenderNeverLearnsAForgottenNameThatItsPeerKeepsForLonger` and `AWipeDoesNotStartANamesRetentionAgain`.
  `Recovery.PendingBatchesOlderThanTheReceiversNamesAreInDoubt` had leaned on the bug, and now repeats its name while that is still the session's last.
- **Cost:** Up to 10 bytes for each collection, in the receiver's vault and in an answer. The age is the receiver's running time, so it errs only towards keeping a name.
- **Wrong guess:** That the answer should start part way through a volume. That mends only the first case, and a shorter answer leaves a restored sender less to compare.

# A restore or a revocation moved receipts out of their period

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** After a sender's restore or wipe, or a revocation, January's bundle left out January's batches and was "Valid". They turned up in February's.
- **Cause:** A sender that was behind learned names but no old heads, so the first head over them was the peer's newest. [The earlier fix](refill-redates-receipts.md) covered only the receiver.
  After a revocation a receipt takes the newest head, and periods went by that head's time.
- **Fix:** The answer with the names has the last head of each second, from the vault too. The sender keeps those that both banks signed. It also asks if the peer has stored batches that it has as pending from an earlier run.
  A receipt that is signed again has `first_stored_at`, by which it is filed, and the vault keeps its first head.
- **Not chosen:** The old receipt in the bundle would leave no valid proof. Signing each old head again with its old time would have a bank sign a time on its peer's word.
- **Tests:** `Vault.ARestoredOrWipedSenderFilesReceiptsUnderTheirOwnTimes` and the three after it. `ForgingReceiver.CannotGiveAWipedSenderOldHeadsThatWouldSpoilItsReceipts` and `Damage.AReceiverThatLostABatchDoesNotGiveAWipedSenderItsOldReceipt` guard the new field.
- **Cost:** Extensions to one question, its answer and the vault's runs, which 0.3.0 skips. A peer that runs 0.3.0 gives no heads. Each head takes about 140 bytes and two checks, so a week of busy names adds
  about a minute and a half to a recovery, by arithmetic. A start or handover with batches in flight takes one more round trip. Receipts that 0.3.0 has already moved stay where they are.

# A receiver gave a receipt for a batch that it knew it had lost

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** a sender died before the receipt, and the receiver started without that batch's segment, and logged so. The repeat got `200`, and reading the batch got `507`.
- **Cause:** only a spool noted which batches the survey of the segments had found lost.
- **Fix:** an inbox notes them too. While one is uncollected its status carries no signature, since every later head would vouch for that batch. Both banks' status says why. A sender of 0.3.0 takes no receipt from it either.
- **Test:** `Damage.AReceiverGivesNoReceiptWhileItKnowsThatItHasLostAnUncollectedBatch`.
- **Cost:** that session gets no receipts until the store is moved aside or the batch is collected. It also [stopped a sender that started meanwhile](withheld-receipts-stop-sender.md).
- **Wrong guesses:** cutting the inbox back to before that batch would refill it unasked, but drops sound batches that may be the only copies. Failing the store at the start would stop every session, and the collection that ends the trouble.

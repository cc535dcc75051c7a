# A restored sender that had forked gave the receipt of an id's older use

- **Found by:** An independent tester (a model), on the store's and recovery's fixes.
- **How it showed:** Asked for Friday's `EOD`, it answered `200` with Monday's receipt.
- **Cause:** Any fork counted as knowing the names, even one that shows the disk to be old.
- **Fix:** While the receiver has later batches that this disk lacks, a look-up by name gets `409 forked`.
- **Test:** `OldDisk.InThatForkItGivesNoReceiptForAnIdThatMayHaveBeenUsedSince`.
- **Cost:** In such a fork, earlier receipts come only by repeating the `PUT`, or from the archive.
- **Wrong guess:** Comparing with this disk's last batch. Another tester showed that pending batches hide the peer's (`AForkedSenderGivesNoReceiptForAReusedIdThoughItsPendingBatchesOutnumberThePeers`).

# A sender that started while its receiver withheld receipts never caught up

- **Found by:** An independent tester (a model), on the store's and recovery's fixes.
- **How it showed:** Every request about that session got `503`, nothing was spooled, and with one peer `/readyz` stayed `503`.
- **Cause:** A sender counted as caught up only with the receipt of the receiver's head, which [a receiver with a lost batch](receipt-for-batch-known-lost.md) does not give.
- **Fix:** It is enough to have that head's batches. Only those without a receipt still get `503`, since an old disk must not call pending what once had its receipt.
- **Test:** `Damage.ASenderThatStartsMeanwhileStillTakesBatches`.
- **Cost:** None. A sender of 0.3.0 still sticks until the receiver is mended.

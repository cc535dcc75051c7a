# A receipt said that a payment was stored after its expiry

**Found by** an independent tester (a model), on expiry and withdrawals. The way back was lost for 2.5 s, and the sender's receipts then had the time of the first head that came through.

**Cause.** A status carries only the newest head, and that dates every batch under it.

**Fix.** If a head is later than the expiry of a stored batch under it, the sender first fetches the receiver's earlier heads, as it does on a new channel. The receiver's thinning to one head a second now keeps any that an expiry needs. So does the sender's, as it refills a receiver, which a second tester (a model) found missing. A receiver of 0.7.0 still thins them, so its dates can be up to a second late.

**Missed at first,** and found by a third tester (a model): a sender that is refilled gets the names in pages, and the thinning began afresh with each. A page's last batches relied on a head in the next page, which dropped it. Each page now keeps its first head, which costs one head for hundreds of names.

**Cost.** A round trip for those receipts, and nothing otherwise.

**Tests.** `test_no_receipt_says_that_a_payment_was_stored_after_its_expiry`, `Stopping.ARefilledSendersReceiptIsDatedBeforeItsExpiryAtTheEndOfAPage` and `Stopping.AReceiptIsDatedBeforeItsExpiryThoughStatusesWereLost`.

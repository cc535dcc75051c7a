# `status` counted void payments as receipts

**Found by** an independent tester (a model), on expiry and withdrawals. With the receiver's clock 10 s ahead every payment was void, and the sender showed 20 receipts and no remark.

**Cause.** `RECEIPTS` is the last number with an outcome, and nothing counted the stopped ones.

**Fix.** The outbox counts them. `status`, `GET /v1/sessions` and the metrics show the count. The receiver's `STORED` is still the last number with an outcome.

**Test.** `test_status_counts_no_void_payment_as_a_receipt`.

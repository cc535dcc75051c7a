# A bank could forge its peer's side of the chain

**Found by** a review of trust (a model), by reading 0.2.0. A sender could get a receipt for a batch that it never sent, and mark unread ones as collected. A receiver could write into the sender's chain.

**Cause and fix.** Only the receiver's head was signed. See [signed-chain.md](../signed-chain.md).

**Test.** `tests/custody/forgery_test.cc`: `GetsNoReceiptForANameWithoutBytes`, `CannotPassStoredOffAsCollected`, `CannotMakeUnreadBatchesVanishWithAMarkOfAnotherHistory` and `CannotWriteIntoTheSendersChain`.

# A refill filled the inbox with collected batches, and restarted their retention

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** collected batches were sent again with their bytes.
- **Fix:** they go as names alone. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `Recovery.AWipedReceiverIsRefilledBeforeItSaysNothingNewer` and
  `Damage.ACollectedBatchThatHasRottedDoesNotStopARefill`.

# A sender at its limit on names answered `429` for ever

- **Found by:** an independent tester (a model), on client histories under faults.
- **Cause:** it forgot names only up to a signed head before its last batch, and an outage left only one head, at the last.
- **Fix:** names are forgotten up to any checkpoint. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `Sharing.ASpoolThatFilledWithNamesUnderOneHeadTakesBatchesAgain`.

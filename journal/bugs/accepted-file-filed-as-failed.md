# A delivered file was refused after a limit was lowered

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** the reason said to split it, so a bank that obeyed would pay twice.
- **Cause:** the size was checked before the id.
- **Fix:** in 0.3.0 the folders look the id up first. Now the gateway also lets a repeat be as large as its batch, which mends `send` and plain HTTP.
- **Test:** `Repeating.GivesTheReceiptAfterTheLimitWasLowered`, and `SendingFaults.AnAcceptedFileIsNotFailedByALimitThatWasLoweredSince`.

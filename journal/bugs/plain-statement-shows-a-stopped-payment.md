# A plain `statement from` made an old disk serve a stopped payment

- **Found by:** an independent tester (a model), on [the fix before](old-disk-shows-an-ended-channels-outcome.md).
- **Showed:** an old disk rightly held a payment that a later disk had signed as in doubt. After the routine `statement from`, with no `--through`, it served the payment and a receipt.
- **Cause:** a plain statement was refused only if the disk might lack a batch, which compares numbers. Every statement also ends the doubt about outcomes.
- **Fix:** it is refused too while the disk withholds an outcome. The refusal and the manual say to compare outcomes, since the last number can be the same on both disks.
- **Cost:** a sound disk that missed the end of a stoppable channel, with unconfirmed batches, needs `--through`.
- **Test:** `Ending.APlainStatementDoesNotMakeAnOldDiskServeAStoppedPayment`.

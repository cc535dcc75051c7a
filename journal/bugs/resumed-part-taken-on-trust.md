# A receipt was signed for a resumed batch that was damaged

**Found by** an independent tester (a model), on stores. A block of a large batch's saved part was damaged while the receiver was stopped. `store check` exited with 0, the transfer resumed and got a receipt, and the read stopped the gateway.

**Cause.** The intake took the saved state of the hash on trust, and `store check` walked only whole batches.

**Fix.** The intake reads the saved chunks back while the rest comes, and is not done until it has. If one fails, the part is dropped and the sender starts again. `store check` reads the part too.
Reading it at the start would have put gigabytes into a failover.

**Cost.** A resumed batch's saved part is read once for each resumption.

**Test.** `Resuming.APartThatWasDamagedOnTheDiskIsReportedAndSentAgain`.

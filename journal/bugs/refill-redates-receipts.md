# A refilled receiver's receipts carried the day of the refill

**Found by** an independent tester (a model), on the bank's tools. After a wipe, the receiver's bundle for the day of a batch left it out.

**Cause.** A refill brought names and bytes but not the old signed heads, so the first head over each batch was new.

**Fix.** The sender streams the heads that it holds, and the receiver keeps those that both banks had signed. Of collected names it sends one head for each second, since each costs two checks.

**Test.** `OldDisk.ARefilledReceiverHasTheReceiptsThatItGave`.

**Cost.** A new kind of stream record, of about 200 bytes. A week of busy names adds about a minute of checks to a refill, by arithmetic.

**A burst.** Where over 1 MiB of *uncollected* batches lie between two of the sender's heads, the refill must sign in between, and those batches got the later time.
Leaving that head out would let a dishonest sender deny the receiver its proof. So it stands until the old head comes, which then takes its place, by record 25.
A head that was archived meanwhile stays, which takes a burst of more names than memory holds. The test is `OldDisk.ARefilledBurstOfUncollectedBatchesKeepsItsTimes`.

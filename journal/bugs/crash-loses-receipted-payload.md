# A crash lost the payload of batches that had had their receipts for seconds

- **Found by:** An independent tester (a model), on every promise.
- **How it showed:** A gateway was killed 4 s after a receipt, and `bill --statement` lacked that batch's payload for good.
- **Cause:** Only bytes on links counted toward saving the page. A receipt in the second after its batch waited for the 30 s timer.
- **Fix:** Payload counts too.
- **Test:** `CoordinatorTest.AReceiptForALargeBatchIsNoTrickle`.
- **Cost:** At most one more sync for each burst.

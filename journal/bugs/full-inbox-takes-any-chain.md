# A full inbox took a collection of another chain

- **Found by:** An independent tester (a model), on recovery.
- **How it showed:** Both gateways were rolled back, and new batches filled the inbox. A `collected` with the lost chain got `204`, and collected unread batches.
- **Cause:** A refill that is out of room takes a collection past its head. It compared the chain only at the sender's last batch, and took any for an earlier one.
- **Fix:** The status already showed the sender a reader's chain. The sender now says whenever that is on its own, and only then does the collection count.
- **Test:** `Collection.AFullInboxTakesOneAheadOfItsRefillOnlyIfTheSenderHasThatChain`.
- **Cost:** 33 bytes in a position. Such a collection first gets `503`, for one round trip.

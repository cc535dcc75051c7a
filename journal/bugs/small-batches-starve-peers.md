# Small batches to a stuck peer took nearly the whole disk

- **Found by:** an independent tester (a model), on the store.
- **Showed:** 0.4 MB of 200-byte batches, sent one by one, took 92% of 10 MB, and a healthy peer got `429`. Writing the test
  showed a second effect: such batches, once collected, did not give way to a large one.
- **Cause:** each write starts on a new page, but a session's share counted only its batches' own bytes.
- **Fix:** a book also counts the pages that begin in its batches. That sum adds up over neighbouring ranges, so it comes from the
  summaries of slices with no change of format. Shares of the disk use it, with 256 bytes for each name. `max_spool_bytes` still
  counts the batches' own bytes.
- **Test:** `Sharing.SmallBatchesThatComeOneByOneLeaveAFifthOfTheDisk` and
  `Sharing.RetainedSmallBatchesGiveWayWithTheirWholePages`.
- **Cost:** a few passes over the list of books for each batch.
- **Not chosen:** filling the last page of the write before. That rewrites synced bytes past the page cache while readers may be
  caching them. A page for every batch would refuse dense small batches twenty times too early.

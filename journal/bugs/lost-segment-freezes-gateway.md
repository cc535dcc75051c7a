# A sender that started without a segment froze for every peer

- **Found by:** An independent tester (a model), on the fixes to recovery and the store.
- **How it showed:** With 80,000 uncollected batches and a short segment, requests for another peer timed out for over 30 s.
- **Cause:** Each batch that took an unreadable one's place counted the whole book again. That was written for one damaged batch, and is quadratic for a segment of them.
- **Fix:** The count is adjusted in place. The tester's case then answers in 20 ms.
- **Test:** `Damage.FetchingALostSegmentBackTakesWorkInProportionToIt`.
- **Cost:** None.
- **Wrong guess:** That each batch also took the later names out of the archive again. Archived ones are fetched earliest first, and the bytes written did not change.

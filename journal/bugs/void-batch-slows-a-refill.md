# A void batch slows a sender's refill

- **Found by:** an independent tester (a model), on expiry and lost disks.
- **How it showed:** 200 MB came back to a wiped sender at 3 MB/s, where they take 0.7 s with no void batch after them.
- **Cause:** A sender recalled only the latest unbroken run of batches that lacked their bytes, and nothing if that had under 1 MiB. A stopped batch, an empty one or one that was already here broke the run. The receiver also stopped at the first batch with no bytes.
- **Fix:** A recall spans such batches, and passes over a run that is too small, which questions bring. The receiver skips those with no bytes.
- **Cost:** Batches that are already here may come again, up to as many bytes as those that are lacking. A receiver of 0.7.0 or earlier still stops at each stopped batch, until the next recall a second later.
- **Test:** `test_a_void_batch_does_not_slow_the_refill`.

# Open: a refill and then a wipe revive a forgotten name

- **Found by:** An independent tester (a model), on [the fix for a wiped sender's names](wipe-revives-forgotten-names.md).
- **How it showed:** The receiver's disk was lost and made good, and then the sender's. An id that was past its retention got the old receipt, and was not delivered.
- **Cause:** A refill carries no ages, so the receiver dates its names by the refill, and tells a wiped sender so. A receiver that was only stopped errs likewise, by the length of its stop.
- **Fix:** None yet, for lack of time. The stream's names could carry their ages, as an answer's do.
- **Test:** `OldDisk.ARefillAndThenAWipeReviveNoName`, which is expected to fail.

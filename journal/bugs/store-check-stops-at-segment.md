# `store check` listed nothing once a segment was short or missing

- **Found by:** an independent tester (a model), on the store.
- **Showed:** it named the file, but no session and no batch, so the bank could not tell what it had lost.
- **Cause:** the survey of the segments came first, and its fault ended the check.
- **Fix:** the survey comes last, and its fault is part of the report.
- **Test:** `Damage.TheCheckNamesEveryDamagedBatchThoughASegmentIsShortOrMissing`.
- **Cost:** none.

# `bill` passed over a lost idle day of a bank that only sends

- **Found by:** An independent tester (a model), on the fix for [unwitnessed runs](bill-passes-unwitnessed-runs.md).
- **How it showed:** Status 0, though the day's only page had gone with a restore.
- **Cause:** An idle bank was noted only by a peer whose traces it answered, and a receiver sends none.
- **Fix:** A receiver also notes a bank from which it has had an envelope, if the signed date is within a minute of its own clock.
  Without that, a relay could replay an old one to a restarted receiver, and fail the bill of a bank that was stopped.
- **A wrong guess:** A count of envelopes, like the other witnesses. A member that got a peer's shard back a day later would have taken its old count for news. It is a time now.
- **Test:** `test_a_bill_lacks_an_idle_day_that_the_backup_of_a_bank_that_only_sends_passes_over` and `Replay.AMessageThatWasHeldBackDoesNotMakeAStoppedBankSeemToRun`.

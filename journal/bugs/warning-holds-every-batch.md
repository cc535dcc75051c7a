# A warning that tests did not bear out held every batch for 5 s

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** One route's first relay was drained, its second stopped, and a relay of another route died. The session was `degraded`, and each batch took 5 s to its receipt.
- **Cause.** The receiver counted two failures and warned that it was cut off. The sender counted one. Its hold of 5 s began afresh after each quiet second.
- **Fix.** Once such a hold has run out, a session that falls short heeds no warning until the failures that it knows of change.
- **Test.** `HardTimes.AWarningThatTestsDoNotBearOutHoldsBatchesOnlyOnce`.
- **Cost.** None known. The first batch still waits for 5 s.

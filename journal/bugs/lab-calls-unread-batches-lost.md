# The lab called batches lost that it had only not read

- **Found by.** The project's own lab runs, once on a starved machine.
- **How it showed.** "promise 2 broke: lost", for batches that the lab had not read by its end. It repeats when 6,000 small batches are due at once and the receiver is paused
  for good a second later: 1,371 to 3,919 "lost" in three runs. The same runs now say "could not be read in time".
- **Cause.** The lab gave up on an inbox after the deadline and 5 s with no whole batch, and called all that it had not read lost. A long poll of 30 s
  could be open all that time, so a slow receiver and one that lacked the batch looked the same.
- **Fix.** At the end the bank asks again with no wait. A batch is lost if the gateway denies it, or has dropped it. Otherwise it is `unread`, which fails the run in other words.
  The bank waits for `--patience`, and afresh after each piece of a batch.
- **Test.** `CollectorTest`, and `ReportTest.ABatchThatItsReceiverNeverServedOrDeniedFailsTheRunAndIsNotCalledLost`.
- **Cost.** A run that fails in this way can take `--patience` longer. A record has one more list, and earlier ones still open.

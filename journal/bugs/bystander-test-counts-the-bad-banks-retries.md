# The bystander test failed when the bad bank's own sessions were slow to start

- **Found by.** CI, once, under the sanitizers and a load near 100.
- **How it showed.** `test_a_bad_bank_costs_the_others_nothing` counted one retried batch, in a run that the lab passed.
- **Cause.** The trace has a batch to the bad bank at 0 s, and that bank forges its history from 1 s. If the batch is still pending then, its honest sender rightly
  answers `forked`, and the lab retries it. The test counted that against the bystanders. Pausing either honest bank for the first 1.1 s gives exactly one retry, and pausing the bad bank
  gives two. CI kept no record of which batch it was, but the lab would have failed the run for a `422` between the honest banks.
- **Fix.** The test was wrong. The lab now counts retries with a bad bank apart, as it does those sessions' violations. The test's workload and assertions are unchanged, and held in 18 runs
  with the race forced. Their bill was up to 1.043 of the optimum, against a limit of 1.05, since the pause costs a resend or two.
- **Test.** `test_a_bank_that_forges_while_batches_for_it_are_pending_costs_the_others_nothing` forges from the start.
- **Cost.** None.

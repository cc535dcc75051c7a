# A new cursor had no chain, and skipped batches after a rollback

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** Both gateways were restored after a cursor was made and before it had read a batch. Five new batches
were collected and never saved.

**Cause.** The cursor took only a number from the gateway, so its first read had no `Previous-Chain`.

**Fix.** It takes the chain with the number. A cursor that 0.2.0 left with no chain takes the gateway's if the two marks
agree, and stops if the gateway's is earlier.

**Test.** `tests/bank/collector_faults_test.cc`: `ANewCursorStopsAtARollback` and
`ACursorOfTheLastReleaseWithNoChain...`.

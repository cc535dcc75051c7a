# A cut download was saved and collected

**Found by** an independent tester (a model), on other systems' bug reports.

**How it showed.** Behind a proxy that ends answers by closing, a reset left 1 MB of 3 MB under the right name.

**Cause.** Nothing checked `Batch-Sha256`.

**Fix.** Already in 0.3.0. The client hashes what it writes, and takes only the batch that it asked for.

**Test.** `tests/bank/collector_test.cc`: `TakesNothingButTheBatchThatItAskedFor` and `NeverShowsHalfABatchOrPassesIt`.

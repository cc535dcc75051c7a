# A backlog larger than the free disk delivered nothing

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** None of 60 batches of 1 MB appeared on a disk of 40 MB, which stayed full.

**Cause.** A round downloaded until the disk was full, and then had no room for its cursor. The next threw it all away
and did the same.

**Fix.** A group takes at most half of the free room. Failed drafts go before the cursor is written. If it still cannot
be, as under a quota, the round is repeated with one batch.

**Test.** `tests/bank/collector_faults_test.cc`: the `CollectorVolume` tests, on a small tmpfs.

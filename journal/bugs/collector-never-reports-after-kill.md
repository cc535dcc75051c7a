# A full inbox deadlocked with its collector after a kill

**Found by** a review of 0.2.0 (by a model).

**How it showed.** The restarted gateway had no room to catch up, and the collector reported nothing until it had.

**Cause.** The collector posted its mark only after a read that succeeded.

**Fix.** Already in 0.3.0. It also reports to a gateway that is catching up.

**Test.** `tests/bank/collector_faults_test.cc`: `AGatewayThatCatchesUpCountsAsAwayThoughItTakesTheCollection`.

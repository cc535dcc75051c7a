# `receive --follow` ended when its gateway restarted

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** In 0.2.0 any restart ended it. In 0.3.0 only one did: with the peer away, so that the poll ended in
`503 catching_up`.

**Cause.** The collector then posted its collection, whose `204` made the client forget that the gateway was not ready.

**Fix.** After that post it reads again, so the last answer is the one that it reports.

**Test.** `tests/api/commands_test.py`: `test_following_one_peer_or_all_...`, and `tests/bank/collector_faults_test.cc`:
`AGatewayThatCatchesUpCountsAsAway...`.

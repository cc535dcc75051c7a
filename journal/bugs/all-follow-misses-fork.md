# `receive --all --follow` said nothing after a rollback

**Found by** an independent tester (a model), on the clients.

**How it showed.** New batches got receipts. None was saved, and no fork was reported.

**Cause.** It read from a peer only when the poll had a number past its cursor, and only a read compares chains.

**Fix.** It visits every peer after a failed poll, and every 30 s.

**Test.** `tests/api/collecting_test.py`: `test_following_all_peers_tells_of_a_rollback`.

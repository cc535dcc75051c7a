# `GET /v1/inbox` said "no batches" from a disk that had not caught up

**Found by** an independent tester (a model), on the clients.

**How it showed.** After a wipe, with the peer away, it answered `200` with an empty list, though it had listed an
uncollected batch before.

**Cause.** It dropped each inbox's refusal, and a group dropped a member's.

**Fix.** An empty list becomes that refusal, once the wait is over. News from other peers still comes at once. `receive
--all` then asks each peer in turn, and leaves those with faults out of its poll.

**Test.** `tests/api/collecting_test.py`: `test_a_replaced_machine_...`. No test covers a group's refusal.

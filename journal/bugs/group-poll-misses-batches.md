# A group's long poll missed a peer that moved during it

**Found by** an independent tester (a model), on the clients.

**How it showed.** The peer's owner was down when the poll began, and came back. A batch got a receipt, and the poll
waited to its end and said "none".

**Cause.** The members were asked once, and only those that answered at the start.

**Fix.** They are asked afresh every second. Each says which inboxes it looked at, and an empty answer needs them all.

**Test.** `tests/api/members_test.py`: `test_a_long_poll_follows_a_peer_...`.

**Cost.** One request to each member each second, for each open poll.

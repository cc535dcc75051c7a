# A lost batch was called stored, once its forked session had left the map

- **Found by:** an independent tester (a model), on the manual.
- **Showed:** the receiver lost its disk and the sender a segment, so a batch with a receipt was in doubt. The session left the map unresolved, and `trace` said that the peer had stored it. After the sender's restart, so did `send`.
- **Cause:** out of the map, an outbox gives its old receipts whatever its state. `trace` looked at the fork only if the outbox refused.
- **Fix:** out of the map it always looks, and answers `409 forked`.
- **Test:** `test_a_batch_in_doubt_is_traced_as_such_after_its_session_has_left_the_map`.
- **Cost:** none in the map.

## After a restart

- **Showed:** with no session, a restart forgot the fork, so `send` and `trace` exited with 0. Even before it, a look-up gave `200` for a batch in doubt.
- **Wrong guess:** that a fix must store the fork. The book had the flag all along, to stop retention, and nothing else read it.
- **Fix:** with no receiver to ask, the book's flag stands. It also keeps the last number before those in doubt. All after that are listed as in doubt and get `409 forked`, and earlier ones stay in sight. A book of 0.4.1 has no such number, so all of its batches are in doubt.
- **The same in the map:** after a restart with the peer down, a repeat got its old receipt, and `send` could not ask about the fork. It now gets `503` until the fork is found again.
- **Not chosen:** showing the stored fork in the map too. Its list is wider than the true one, and staff could resolve by it.
- **Tests:** `Ending.AForkOutlastsARestartOutOfTheMap` and `test_a_batch_in_doubt_is_not_called_stored_after_its_session_has_left_and_a_restart`.

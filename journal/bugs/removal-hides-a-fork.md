# A lost batch was called stored, once its forked session had left the map

- **Found by:** an independent tester (a model), on the manual.
- **Showed:** the receiver lost its disk and the sender a segment, so a batch with a receipt was in doubt. The session left the map unresolved, and `trace` said that the peer had stored it. After the sender's restart, so did `send`.
- **Cause:** out of the map, an outbox gives its old receipts whatever its state. `trace` looked at the fork only if the outbox refused.
- **Fix:** out of the map it always looks, and answers `409 forked`.
- **Test:** `test_a_batch_in_doubt_is_traced_as_such_after_its_session_has_left_the_map`.
- **Cost:** none in the map.

## Still open

A fork is kept only in memory, and found again from the peer. With no session, a restart forgets it. `fork list` then gets `503 catching_up` for ever, `status` says only `removed`, and `send` and `trace` exit with 0.
`send` cannot refuse on that `503`, since [a sound session that has left](send-with-no-wait-misses-a-removed-sessions-receipt.md) gives it too. A fix must store the fork, which was not tried.
`test_nor_is_it_called_stored_after_a_restart` is expected to fail.

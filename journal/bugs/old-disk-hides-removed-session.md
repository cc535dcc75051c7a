# Open: a restored receiver says that a removed session has no batches

- **Found by:** an independent tester (a model), on client histories under faults.
- **Showed:** a batch had its receipt, its session left the map, and the receiver was restored from before it. `GET /v1/inbox` gave an empty list, while `GET /v1/inbox/PEER` gave `503`.
- **Cause:** the list of all peers passes over a session that can bring no more.
- **Fix:** none. The answer now leaves such a bank out of `peers`. The sender keeps the batch, and delivers it if the session returns.
- **Why not:** that disk is exactly like a sound one whose gateway was stopped while the session was removed, and the peer can no longer be asked. So either both answer, or both
  refuse every empty poll for ever, and `receive --all` with them. Removing a session is the operator's one cure for the refusals that a departed bank causes. A record that the gateway saw the session go
  would spare only those that were running then.
- **Test:** `test_an_old_disk_does_not_deny_the_batches_of_a_session_that_has_left_the_map`, which is expected to fail.

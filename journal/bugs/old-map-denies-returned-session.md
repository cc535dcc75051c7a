# A restored gateway trusted an old map that a session had left

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** The backup was from while a session was out of the map. After the restore, a delivered batch got `404 unknown_peer`, and `accepted_through` and `collected` were too low.
- **Cause:** [The earlier fix](restored-map-denies-session.md) covered only sessions that the store did not know. A removed one was taken to be unable to change.
- **Fix:** While the gateway does not know its map to be the newest, it confirms no denial for a session that the map lacks. What it holds is still served. A bank that has left has no relay to ask, and is exempt.
- **Test:** `test_a_gateway_from_a_backup_denies_no_batch_of_a_session_that_a_later_map_brought_back`.
- **Cost:** After a start, `receive` for a removed session waits until a relay answers.

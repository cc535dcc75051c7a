# A change of owner hid the batches of a removed session

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** While a shard had no owner, `GET /v1/inbox` said that there was no batch, though a session that had left the map had an uncollected one.
- **Cause:** An empty answer needed an owner only for the peers of the map's sessions.
- **Fix:** Each member says which shards its answer covers, and an empty one must cover every bank of the map. `GET /v1/peers`, from which `receive --all` starts, waits up to 3 s for the same.
- **Test:** `test_a_change_of_owner_hides_no_batch_of_a_session_that_has_left_the_map`.
- **Cost:** While a shard is not served, an empty poll gets `503`, even if that shard's banks have no session.

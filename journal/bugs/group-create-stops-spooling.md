# `group create` stopped the spooling for a peer that was down

- **Found by:** an independent tester (a model).
- **Showed:** a submission that had got `202` before the command hung for 30 s after it, and got `503 catching_up`. So did later ones, until the peer returned.
- **Cause:** the founder opened its shards as after a restart, so each had to hear its peers first.
- **Fix:** the lone store briefs each shard's first opening, as one owner does the next.
- **Test:** `test_batches_for_a_peer_that_is_down_are_still_spooled`.

# A move to even the load hid an absent sender's batches from `GET /v1/inbox`

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** A bank that only sends was down, and a new map moved its shard. The poll then gave `503` in place of its uncollected batch.
- **Cause:** A new owner states no collection until it has heard the sender. [Such moves wait](handover-stops-spooling.md) for a peer that is down, but only outboxes were looked at, and an idle inbox cannot tell.
- **Fix:** Before such a move, each inbox that has caught up asks its sender for an echo.
- **Test:** `test_a_shard_whose_sender_is_away_is_not_moved_to_even_the_load` and `IdleInbox.FindsOutWhetherItsSenderIsThere`.
- **Cost:** Such a move waits a round trip, and the load may stay uneven while a sender is down. One that fails in the 5 s before the move is as after a failover.

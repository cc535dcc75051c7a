# A new map made a group refuse batches to a peer that was down

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** after another session's rate changed, batches that had got `202` got `503 catching_up` until the peer returned.
- **Cause:** new rates moved the shard, and a store that has just opened numbers nothing until it has heard its peer.
- **Fix:** a shard that spools for a peer that is down is not moved merely to even the load.
- **Test:** `Ailing.AShardWhosePeerIsAwayMovesOnlyIfItMust`.
- **Cost:** the load may stay uneven while a peer is down.
- **Left:** after a failover or a restart, the new owner waits for that peer, as a lone gateway does after its own restart.
  [Briefings](../briefings.md) ended that, and replaced this rule and its test.

# A group aborted once a name from a thief's map was enrolled in another place

- **Found by:** An independent tester (a model), on the undoing of a thief's map.
- **How it showed:** Two members of three failed `serves(peer)`, at every start.
- **Cause:** Books go by name, and shards by place. The old shard listed its book under the new place, which another member served.
- **A first fix that failed:** Only the gateway's list of peers was filtered. A second tester, and the first one's script, met the same abort in the audit log.
- **Fix:** A shard opens only its own peers' books. The book of the thief's bank stays on disk, unlisted.
- **Test:** `MapChange.AShardListsNoPeerWhoseNameHasGoneToAnothersPlace`.

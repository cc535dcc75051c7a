# One flipped bit made a takeover give up a whole copy

**Found by** an independent tester (a model), on damaged copies.

**Seen.** One bit was flipped in the surviving holder's copy. After the takeover, sound batches with a `202` got `404`, later ones passed them, and collections were undone. The promise was narrowed to fit.

**Cause.** [The fix before](takeover-passes-over-a-later-stamp.md) counted a damaged copy as none, so that its damage could not replace the others. But it was the only one with the latest records.

**Fix.** Damage is now a chunk's, and the promise has its old words again.

| Who else has the bytes | What happens |
|---|---|
| Another survivor | Copies have each chunk in the same place. The damaged one asks for those places before the inventories, and takes what fits its own checksum |
| Only the peer | The heir gives the bytes up. An outbox fetches them back. An inbox goes back to before that batch, and is sent the rest again. A retained copy in an inbox just expires early |
| Only the bank | The batch keeps its number, and the session is `forked` until it is sent again, as at a lone gateway. No later batch passes it |

**Not chosen.** To copy the newer records into the sound copy. That needs a merge for each kind of record, and does nothing for a lone survivor.

**The same elsewhere.** Two survivors that had not restarted read nothing, even if one was too far behind for the log. The heir's damage then replaced the other's copy. A tester [found more](damage-replaces-sound-bytes.md).

**Tests.** `Takeover.MendsTheHoldersCopyFromOneThatIsBehind`, `GivesUpOnlyTheBytesThatNoSurvivorHas` and `KeepsTheRecordsOfAnOnlyCopyThatHasRotted`, and `DroppedBytes` for the store.
The third replaces `StartsAShardEmptyIfItsOnlyCopyHasRotted`, which expected the loss. Five real members were also run with a bit flipped in each of four kinds of batch. 0.4.0 failed all four, and this release none.

**Cost.** A damaged copy is read up to four more times before its shard serves. Two new messages, which 0.4.0 ignores.

**Names.** Archived names that only their parity keeps readable go back into the journal. If they are beyond that, and no other survivor has them, that cost the whole copy, until [a later fix](lost-names-condemn-a-copy.md).

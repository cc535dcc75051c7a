# One rotten batch stopped a refill, and the advice then lost the sound ones

- **Found by:** an independent tester (a model), on the store.
- **Showed:** after the receiver's disk was lost, a bad bit in a collected batch at the sender made it answer `507` to every peer,
  after each restart too. Moving the store aside, as the message said, lost the uncollected batches at both banks.
- **Cause:** a refill read collected batches, any read that failed stopped the whole store, and the advice was the same whoever
  had the only copy.
- **Fix:** 0.3.0 already sent collected batches as names alone, which made the first case pass. The same dead end remained for an
  uncollected or a pending batch. Now one that cannot be read counts as one whose bytes are gone. Its session forks, and goes on
  when the bank sends it again, or the operator resolves the fork with the others. That is kept in memory only, and the bytes
  stay, since a read may fail only once. The advice now says to keep the old store.
- **Test:** `Damage.ACollectedBatchThatHasRottedDoesNotStopARefill` and `RottenSpool.*`.
  `DiskFailure.AFlippedBitInTheSpoolIsNeverSent` still checks that no byte is sent, and now expects `forked` where it expected
  `507`.
- **Cost:** mending an archived batch brings the names after it into memory until they are archived again.
- **Left:** damage to an inbox's batch or to archived names still fails the store, which goes on serving what is sound. A damaged
  journal or a missing segment still stops the start. If the peer has lost its disk too, nothing reads the sound batches out of
  such a store.

# Damage replaced the only sound bytes

**Found by** an independent tester (a model), on the fixes for [one flipped bit](one-bit-condemns-a-copy.md) and [idle copies](idle-copies-rot-unseen.md). The first row was new with them.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| The second holder had a harmless flaw in one journal, and was mended from an owner whose pending batch had rotted | Mending cleared what differed while the source was still being read. Then an owner with "the last copy" passed its damage on, though the others had those bytes | Nothing is compared until the source has been read. The last copy closes its store, and asks every other copy for the chunks that it lacks, and any that returns later too | `DamagedCopies.AreMendedFromEachOtherIfEachHasLostAnotherEntry` |
| A follower restarted during a takeover, and the heir's rot replaced its copy | Two live copies were not read, since the log would level them. The restart ended that | A takeover reads every copy | `Takeover.ARestartOfTheFollowerInItDoesNotLetTheHeirsRotSpread` |
| One bit emptied a shard whose only survivor was a restarted follower | Such a copy was read only after the choice, and given up at any damage | The same | `Takeover.KeepsTheRecordsOfAnOnlyCopyThatHasRottedAtARestartedFollower` |
| One bit in archived names made a takeover pass over the best copy | Their new parity hid the flaw from the search for chunks, but not from the check | The search reads the names' chunks | `Damage.ToArchivedNamesIsFoundByAScrubAndCutOutWithNoLoss` |

**Wrong guess.** That marking a copy as damaged is harmless, since it only costs a mending.

**Cost.** A mending's two readings of the source now follow each other. Every takeover waits for one reading of all that its survivors hold.

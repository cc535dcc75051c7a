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

## A lost segment or a damaged journal

- **Showed:** the gateway refused to start. If the peer had lost its disk too, nothing read the sound batches out of the store.
- **Cause:** any missing or short segment stopped the start, and the journal was the only record of where every batch lies.
- **Fix:** a lone gateway starts without the segment and logs `store_damaged`. Its spooled batches there count as unreadable, so
  they are fetched back, or listed in one fork. A part of a batch that lay there is dropped, or the receiver would have signed
  for bytes that it lacked. The journal is kept in two files, and either will do.
- **Test:** `Damage.SoundBatchesOutliveALostSegmentAndTheReceiversDisk`, `SoundBatchesOutliveADamagedJournalAndTheReceiversDisk`,
  `ASenderFetchesBackWhatAMissingSegmentHeld` and `AReceiverResumesNoBatchWhoseStartItHasLost`. The tests that expect a damaged
  journal to be refused now damage both files. Two that bound the disk's use count the journal once.
- **Cost:** each commit syncs one more file, at every member of a group too, and the journal takes twice the space.
- **Not chosen:** reading on past a damaged frame. The first frame is the whole state, and later records depend on earlier ones.
- **Then:** a lost segment of archived names still stops the start, since ids could be doubled without them, and damage to an
  inbox's batch still fails the store. `store salvage` copies the sound batches out of either. The test is
  `Damage.SoundBatchesAreSalvagedWhicheverOtherFileOrPageOfNamesIsDamaged`.
- **Left:** a batch whose own record is lost cannot be found, though its bytes are sound: segments hold bare chunks. That takes
  damage to its archived name [beyond its parity](damaged-name-hides-sound-bytes.md), or to both files of the journal, and the loss of the peer's disk.

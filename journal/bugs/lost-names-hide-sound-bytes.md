# A lost file of names hid every sound batch that it listed

- **Found by:** reading what [parity](damaged-name-hides-sound-bytes.md) left open.
- **Showed:** with one segment of archived names gone, and the peer's disk too, `store salvage` saved only the batches whose names were not archived.
- **Cause:** once archived, a batch's id and place were in one file, where the journal has them in two.
- **Fix:** a lone gateway writes a slice's uncollected entries again, with no signed heads, to segments of their own. `store salvage` falls back on them. They go at collection, so they never count against the largest batch, which is what broke when whole slices were written twice.
- **Wrong guess:** putting them among the batches' bytes. Each then took a whole page, and `Sharing.RetainedSmallBatchesGiveWayWithTheirWholePages` ran out of room.
- **Tests:** `Damage.SoundBatchesAreSalvagedThoughTheirWholeFileOfNamesIsLost`, `SoundBatchesAreSalvagedWhicheverOtherFileOrPageOfNamesIsDamaged` and `NamesAreKeptTwiceOnlyUntilTheyAreCollected`. The first two found the files of names by their text, and now ask the journal.
- **Cost:** about 70 bytes for each uncollected batch beyond the newest 65,536, and one more file to sync for each slice of them. 0.4.0 skips the extension and frees the room.

## Names that were archived once

- **Showed:** the same, for a backlog that an earlier release or a group's member had archived, or whose duplicates were lost.
- **Fix:** a lone gateway writes the missing duplicates in the background, a slice at a time, as its disk has room. A snapshot of the journal then stores them all, since 0.4.0 would refuse a new kind of record. A crash before that only repeats the work.
- **Tests:** `Damage.BatchesAreSalvagedWithoutTheirFileOfNamesThoughAnEarlierReleaseArchivedThemOnce` and `BatchesAreSalvagedWithoutTheirFileOfNamesThoughItsSecondCopyWasLostEarlier` failed before. `ThatIsMetInCopyingOldNamesStopsNothing` guards the upgrade.
- **A test was replaced.** The first used to delete both copies of a new store's names, with no start in between, which no fix could pass. It now has a store that really has one copy, starts on it, and expects the same 30 files.
- **Cost:** each such slice is read once. One that was damaged before the upgrade gets no duplicate.

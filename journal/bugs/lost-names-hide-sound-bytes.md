# A lost file of names hid every sound batch that it listed (partly open)

- **Found by:** reading what [parity](damaged-name-hides-sound-bytes.md) left open.
- **Showed:** with one segment of archived names gone, and the peer's disk too, `store salvage` saved only the batches whose names were not archived.
- **Cause:** once archived, a batch's id and place were in one file, where the journal has them in two.
- **Fix:** a lone gateway writes a slice's uncollected entries again, with no signed heads, to segments of their own. `store salvage` falls back on them. They go at collection, so they never count against the largest batch, which is what broke when whole slices were written twice.
- **Wrong guess:** putting them among the batches' bytes. Each then took a whole page, and `Sharing.RetainedSmallBatchesGiveWayWithTheirWholePages` ran out of room.
- **Tests:** `Damage.AndSoAreThoseWhoseWholeFileOfNamesIsLost`, `SoundBatchesAreSalvagedWhicheverOtherFileOrPageOfNamesIsDamaged` and `NamesAreKeptTwiceOnlyUntilTheyAreCollected`. The first two found the files of names by their text, and now ask the journal.
- **Cost:** about 70 bytes for each uncollected batch beyond the newest 65,536, and one more file to sync for each slice of them. 0.4.0 skips the extension and frees the room.
- **Open:** a backlog that an earlier release archived has one copy until it is collected. Writing its duplicates after the upgrade is untried. `Damage.EvenIfTheyWereArchivedOnlyOnceAsByAnEarlierRelease` is expected to fail.

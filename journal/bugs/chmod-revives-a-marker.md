# A `chmod` made an early marker count

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** under `--require-ready`, half a file waited behind a stale marker, and was sent after `chmod -R`.
- **Cause:** the marker was dated by its time of change.
- **Fix:** it is dated by its birth or its last write, whichever is later.
- **Test:** `DropFolderTest.AStaleMarkerDoesNotCountAfterAChmodButACopyWithAnOldDateDoes`.
- **Cost:** an older marker that is renamed into place looks the same, so its file waits, with a notice. So does a copied one with an old date, on a file system that keeps no time of birth.
- **A second form:** another tester dated the marker ahead, and a `chmod` still revived it. To ignore such a date stopped markers from a fast clock for good, and was undone.
  Now a verdict stands until the marker or the file is written. At first sight, a marker that was born before its file counts only if a plain `touch` was its last change.
  Tests: `AStaleMarkerThatIsDatedAheadDoesNotCountUntilItIsTouched` and the three after it.
- **A third form:** the file was written over in place, and no look came before the `chmod`. A whole file whose old marker a fast clock touched has the same times, so both now wait for a `touch`.
  Tests: `AMarkerThatIsDatedAheadSaysNothingOfARewriteThatNoLookSaw` and the one after it.
  That fix at first held a marker whose date had passed too. The next tester showed whole files that then waited for good, so that part was undone: `AndSoDoesOneWhoseEarlyMarkerWasTouchedAndThenRenamed`.

## Still open

Nothing shows that the file was written after its marker was made if the file system keeps no time of birth, if the file is dated ahead too, or if the marker's date has passed by its `chmod`.
The times are then those of every whole file that is copied or moved in with a fast clock's dates, or whose marker is touched and then renamed.

- **Tried, and failed:** holding all of those too. It passed the test below, but no file of such a writer went unaided: `ButAFileAndMarkerThatAreMovedInWithAFastClocksDatesGo` failed. A checksum tells the two apart, under any rule.
- **Fixed since:** the contract changed, and [such a marker holds its file](../files-in-doubt.md#markers).

# A `chmod` made an early marker count

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** under `--require-ready`, half a file waited behind a stale marker, and was sent after `chmod -R`.
- **Cause:** the marker was dated by its time of change.
- **Fix:** it is dated by its birth or its last write, whichever is later.
- **Test:** `DropFolderTest.NorAfterAChmodThoughACopyWithAnOldDateDoes`.
- **Cost:** an older marker that is renamed into place looks the same, so its file waits, with a notice. So does a copied one with an old date, on a file system that keeps no time of birth.
- **A second form:** another tester dated the marker ahead, and a `chmod` still revived it. To ignore such a date stopped markers from a fast clock for good, and was undone.
  Now a verdict stands until the marker or the file is written. At first sight, a marker that was born before its file counts only if a plain `touch` was its last change.
  Tests: `NorDoesAStaleMarkerThatIsDatedAhead` and the three after it.
- **Left, with no fix possible:** no look comes between the write and the `chmod`, and the file was written over in place or has no time of birth. All six times are then those of a whole file whose marker a fast clock touched.

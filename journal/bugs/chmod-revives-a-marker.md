# A `chmod` made an early marker count

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** under `--require-ready`, half a file waited behind a stale marker, and was sent after `chmod -R`.
- **Cause:** the marker was dated by its time of change.
- **Fix:** it is dated by its birth or its last write, whichever is later.
- **Test:** `DropFolderTest.NorAfterAChmodThoughACopyWithAnOldDateDoes`.
- **Cost:** an older marker that is renamed into place looks the same, so its file waits, with a notice. So does a copied one with an old date, on a file system that keeps no time of birth.
- **Left:** another tester dated the marker ahead. A `chmod` still revives that one. To ignore such a date stopped markers from a fast clock for good, and was undone. Once the date has passed, a `chmod` leaves the very times that a `touch` and a `chmod` do.

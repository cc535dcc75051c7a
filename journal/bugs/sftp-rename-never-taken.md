# A file that was renamed over SFTP was never sent

- **Found by:** an independent tester (a model), on the bank's tools of 0.3.0.
- **Showed:** it waited for a marker, with a notice that told its writer to rename it.
- **Cause:** OpenSSH's server carries out SFTP's standard rename as `link` and `unlink`, and only `IN_MOVED_TO` counted.
- **Fix:** a file that got its name while watched, has bytes though none was written under that name, and has no other link, counts as renamed. The
  lease must show that it has no writer, since a write is reported only as it ends.
- **Test:** `DropFolderTest.ALinkAndAnUnlinkAreARename`.
- **An empty file** counts only if `NAME.SUFFIX` was deleted after it came, and before anyone opened it. One that is made in place is opened as it is made.
  A first fix looked only for writers, and an independent tester (a model) had it send the empty file that `flock NAME` makes.
  `EvenForAnEmptyFile` and `ButNotForOneWhoseWriterClearsAwayAnOldDraft` show both sides. An empty file whose draft had an unrelated name waits, with its notice.

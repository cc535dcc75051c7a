# A file that was renamed over SFTP was never sent

- **Found by:** an independent tester (a model), on the bank's tools of 0.3.0.
- **Showed:** it waited for a marker, with a notice that told its writer to rename it.
- **Cause:** OpenSSH's server carries out SFTP's standard rename as `link` and `unlink`, and only `IN_MOVED_TO` counted.
- **Fix:** a file that got its name while watched, has bytes though none was written under that name, and has no other link, counts as renamed. The
  lease must show that it has no writer, since a write is reported only as it ends.
- **Test:** `DropFolderTest.ALinkAndAnUnlinkAreARename`.
- **Open:** an empty file still waits, with its notice, and `DropFolderTest.EvenForAnEmptyFile` is expected to fail. Its events are those of a file
  that a writer is just opening. Pairing them with the removal of `NAME.part` would send an empty file for a writer that clears away an old draft.

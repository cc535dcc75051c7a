# With `--settle`, a periodic `chmod -R` stopped an outbox

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a job that ran more often than the settling time kept every file back, with no notice.
- **Cause:** a new change time began the settling again, though the file kept its place at the front.
- **Fix:** only a write does, by the size, the date or the watch. [Where the file system may be shared](settle-on-fuse-takes-live-file.md), any change still does, since the watch misses other machines, and a writer may keep the size and date.
- **Test:** `DropFolderTest.EvenOneThatKeepsItsSizeAndDateButNotAfterAChmod`.
- **Cost:** none.

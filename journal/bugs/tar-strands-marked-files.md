# `tar` stranded marked files

- **Found by:** an independent tester (a model), on the hot folders' latest fixes.
- **Showed:** of 20 marked files that `tar` unpacked into the outbox, five waited for a fresh marker. With `--mtime=@0` during a stop, all did. No release had it.
- **Cause:** [a fix](interrupted-rsync-sends-half-file.md) let no marker vouch for a file that the watch saw come after it, and an archive has any order. A marker dated 1970 was older than any file's arrival.
- **Fix:** if the marker is older than its birth it is a copy, and the two dates decide. If both are dated 1970, the marker's birth does.
- **Test:** `DropFolderTest.AnArchiveMayBringAMarkerBeforeItsFile` and `OneWithNoDatesMustBringItAfter`.
- **Cost:** one more call for a file that came after its marker. Such a file still waits, with a notice, if it is dated 1970 [and came unseen](undated-archive-strands-files.md), or the disk keeps no birth times: it looks like half a file beside a stale marker.

# A file that came unseen with an old marker overtook earlier files

- **Found by:** an independent tester (a model), on the hot folders' fixes.
- **Showed:** while `folders` was stopped, a file and its marker came by `mv` or `cp -p`. It was sent before a file that had been written there earlier.
- **Cause:** a file came no later than its marker, whose time was taken from its birth or write. A move keeps both. Since [another fix](copy-renews-marker.md), so did a copy.
- **Fix:** the bound is the marker's change time, unless that is later than the folder's last change, and so was no move.
- **Test:** `DropFolderTest.AnOldFileThatCameUnseenWithItsOldMarkerOvertakesNone`.
- **Cost:** a `chmod` of both a file and its marker, with another arrival after it, now counts as a move. [Nothing tells the two apart](chmod-reorders-outbox.md), and the move is plain use.

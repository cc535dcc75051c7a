# A kill or a full disk ate a file's marker

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** the file stayed in the outbox for ever, with no word.
- **Cause:** the marker was removed before the move.
- **Fix:** 0.3.0 removes it after the move. A kill in between then left markers with no file, 15 in 35 kills, and each could vouch for a later file
  with an old time. A start now removes those of the files in `sending/`. So is a marker that comes within a minute after its renamed file was taken.
- **Test:** `DropFolderTest.AMarkerStaysUntilItsFileHasMoved`. `AMarkerThatComesAfterItsFileWasTakenIsRemoved` and
  `SendingFaults.AMarkerThatAKillLeftBehindIsRemoved` failed before.

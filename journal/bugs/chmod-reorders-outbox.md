# `chmod` or a hard link changed the order of files

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** files written as 1, 2, 3 arrived as 2, 3, 1.
- **Cause:** the order was that of change times, which a mode or a link moves too.
- **Fix:** files that the watch saw go in the order of its events. Others go by the change time at which they were first seen, or their marker's if
  that is earlier.
- **Test:** `DropFolderTest.ANewModeOrLinkDoesNotChangeTheOrder` and `NorDoesItForMarkedFilesThatCameUnseen`.
- **Open:** with `--settle`, a file with no marker that came and was changed while the folders were stopped. `NorDoesItForUnmarkedFilesThatCameUnseen`
  is expected to fail. A `chmod` and a move into the folder leave the same times on a file. Write or birth time would misplace every file that is
  moved in, and the folder's own time tells them apart only after the last arrival.

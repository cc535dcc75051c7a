# `chmod` or a hard link changed the order of files

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** files written as 1, 2, 3 arrived as 2, 3, 1.
- **Cause:** the order was that of change times, which a mode or a link moves too.
- **Fix:** files that the watch saw go in the order of its events. Others go by the change time at which they were first seen, or their marker's if
  that is earlier.
- **Test:** `DropFolderTest.ANewModeOrLinkDoesNotChangeTheOrder` and `NorDoesItForMarkedFilesThatCameUnseen`.
- **Second fix:** with `--settle`, a file with no marker that came and was changed while the folders were stopped still went late. A move changes the folder too.
  So if the folder's last change was a file's birth, a file that changed after it counts from its last write. That covers a `chown -R` before the start.
  `NorDoesItForUnmarkedFilesThatCameUnseen` shows it. A file that was moved in before that birth, and then changed, now goes too early instead of too late.
- **Open, with no fix possible:** if another file comes after the `chmod`. Write z, write a, `chmod` z, write b leaves the same times on every file and on the folder
  as: write z elsewhere, write a, move z in, write b. The first calls for z before a, and the second for a before z. `NorWhenAnotherFileHasComeSince` is expected to fail.

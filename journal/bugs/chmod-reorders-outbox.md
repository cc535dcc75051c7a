# `chmod` or a hard link changed the order of files

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** files written as 1, 2, 3 arrived as 2, 3, 1.
- **Cause:** the order was that of change times, which a mode or a link moves too.
- **Fix:** files that the watch saw go in the order of its events. Others go by the change time at which they were first seen, or their marker's if
  that is earlier.
- **Test:** `DropFolderTest.ANewModeOrLinkDoesNotChangeTheOrder` and `NorDoesItForMarkedFilesThatCameUnseen`.
- **Open, with no whole fix possible:** with `--settle`, a file with no marker that came and was changed while the folders were stopped. Write z, write a, `chmod` z,
  write b leaves the same times on every file and on the folder as: write z elsewhere, write a, move z in, write b. The first calls for z before a, and the second
  for a before z. `NorDoesItForUnmarkedFilesThatCameUnseen` is expected to fail.
  Run on ext4 with 100 ms between steps, the two gave the same birth, write and change times, to within the 2 ms of the script's own jitter.
- **Holding lost:** the order is in doubt wherever a file changed after another came, and later than its own last write. That is nearly every file that is moved in during a stop, which is plain use and now goes right.
- **Tried, and undone:** a move changes the folder too, so a file that changed after the folder's last birth was dated by its last write. A tester moved an old file in
  within a tick of that birth, and it went first instead of last. `AnOldFileThatWasMovedInUnseenStaysLastThoughItsModeChanged` guards against that.
- **Closed since:** Order is now by name: see [explicit hot folders](../explicit-hot-folders.md).

# A file that was replaced while it was taken was sent in part

- **Found by:** an independent tester (a model), working from other systems' bug reports.
- **Showed:** the peer stored 1 MB of 60, and `sent/` ended up with all 60.
- **Cause:** the file was checked by descriptor and moved by path. Nothing compared it with its receipt before it was filed.
- **Fix:** 0.3.0 already compared the inode after the move. Now a file is also filed as sent only if it is unwritten since it was hashed, or still has
  that hash. Otherwise it goes to `failed`, with the batch number of the bytes that the peer has.
- **Test:** `DropFolderTest.LeavesAFileThatIsReplacedBetweenTheLookAndTheMove`, and `SendingFaults.OnlyTheBytesThatThePeerHasAreFiledAsSent`, which
  failed before. No test forces a swap in the microseconds between the last check and the move.

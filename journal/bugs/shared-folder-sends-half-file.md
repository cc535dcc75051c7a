# A dead or remote writer's half file was sent

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** on FUSE, a writer that paused for 2 s had half its file delivered.
- **Cause:** a quiet time and a lease passed for proof that a file is complete.
- **Fix:** a file is taken only on its writer's word: see [hot folders](../hot-folders.md). It came with the rest of 0.3.0. With `--settle` the half
  is still sent, but the file that grew is no longer filed as sent.
- **Test:** `DropFolderTest.ByDefaultAFileNeedsItsWritersWordAndSaysSo`.

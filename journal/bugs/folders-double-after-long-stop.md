# A file was sent twice after a stop longer than ids are kept

- **Found by:** an independent tester (a model), on 0.2.0.
- **Showed:** the gateway had forgotten the id, so the file looked unsent.
- **Cause:** the folders did not know how far back the gateway remembers.
- **Fix:** 0.3.0 keeps a position that all files on their way come after, and holds a file if ids beyond it are forgotten. Reading it showed that a
  rollback gives such files numbers before the position. It now goes back with the gateway.
- **Test:** `DispatcherTest.AFileWhoseIdMayHaveBeenForgottenIsHeldAndNoOtherIs`, and
  `SendingFaults.AFileThatGotALowerNumberAfterARollbackIsNotSentTwice`, which failed before.

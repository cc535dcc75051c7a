# `ends_by_itself` was false in the very state that it names

- **Found by:** An independent tester (a model), on backup and restore.
- **How it showed:** A receiver came back from an old backup with uncollected batches. The fork's reason said that the session goes on by itself, and `fork list` said "is stopped".
- **Cause:** `Sender::fork` built that answer without the flag. [The fix that added it](peers-restore-fails-delivered-files.md) had no test of a real gateway's answer.
- **Fix:** It sets the flag.
- **Test:** `Recovery.ACheckpointNeverSkipsBatchesThatTheReceiverHoldsUncollected`.
- **Cost:** None.

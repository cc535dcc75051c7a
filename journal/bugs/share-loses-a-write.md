# `receive` printed and collected an empty file from a share

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** on sshfs, when the connection dropped once during a write.
- **Cause:** the result of `close` was ignored, and the later sync used a new descriptor, which knew of no failure. The hot folders' receipts were written in the same way.
- **Fix:** `WrittenFiles` keeps up to 128 descriptors open, syncs them side by side, and checks their close.
- **Test:** `FilesInDoubt.AFileWhoseWriteWasLostIsNotShown`.
- **Cost:** 128 files share the disk's flushes, where 1,000 did. See [the figures](../record-of-hand-overs.md#measured).

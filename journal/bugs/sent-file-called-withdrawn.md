# After a power loss on btrfs, a file in `sent` was called withdrawn

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** in three runs of five.
- **Cause:** a file's checksum was removed and the file moved with no sync between, and another thread's sync stored the move alone.
- **Fix:** a group's checksums are removed, and that is synced, before any file moves.
- **Test:** `PowerLoss.OnBtrfsNoSentFileIsCalledWithdrawn`.
- **Cost:** none: that sync used to follow the moves.

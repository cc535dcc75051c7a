# Two banks with small disks waited for each other for ever

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** each spool filled the room that its inbox needed.
- **Fix:** see [room.md](../room.md). It came with the rest of 0.3.0, and the first case passes.
- **Test:** `Room.ASpoolLeavesAsMuchOfTheDiskAsItTakesIfItsBankReceivesToo` and
  `Room.SpaceThatOneBatchWasGivenIsNotGivenToAnother`.

# The first start on a store of 0.2.0 failed on a full disk

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** "cannot write store/journal.new: No space left on device". Nothing is lost, and it starts once there is room.
- **Cause:** An old journal must be rewritten before anything is added to it, and the old one must stay until the new one is
  durable.
- **Fix:** The old journal is synced where it lies, and the gateway starts. Its first commit is the new journal, which waits for
  room as any write does. Meanwhile the bank can read, and changes get `503`.
- **Test:** `Version1.StartsOnAFullDisk`.
- **Cost:** None.
- **Still open:** Until the new journal fits, the bank cannot collect to make that room. `Version1.ABankCanCollectToMakeRoomOnAFullDisk` is expected to fail.
  A fix would have to append to the old journal in its own format, and 0.2.0 set no room aside for that.

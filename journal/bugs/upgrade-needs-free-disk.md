# Open: the first start on a store of 0.2.0 fails on a full disk

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** "cannot write store/journal.new: No space left on device". Nothing is lost, and it starts once there is room.
- **Cause:** An old journal must be rewritten before anything is added to it, and the old one must stay until the new one is
  durable.
- **Fix:** None yet.
- **Test:** `Version1.StartsOnAFullDisk`, which is expected to fail.
- **Cost:** None.
- **What failed, and what is left:** Nothing was built. It could open for reading alone, as on a read-only disk, but could not
  take the collection that makes room.

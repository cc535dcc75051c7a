# A moment without space or descriptors latched `disk_failed`, and a full disk stopped the start

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** every failed call was taken for a failed disk.
- **Fix:** shortages are retried: see [room.md](../room.md). It came with the rest of 0.3.0, and the first case passes.
- **Test:** `DiskFailure.AMomentWithoutSpaceOrDescriptorsOnlyDelays` and
  `DiskFailure.AGatewayStartsOnAFullDiskAndItsBankCanMakeRoom`.

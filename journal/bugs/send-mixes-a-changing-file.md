# `send` delivered a mix of a file that was being written

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** with a writer through `mmap`, or one long `write` that began before `send`, the peer got part new and part old bytes.
- **Cause:** the guard compared times, which a store to a dirty page does not move, and which a write sets as it begins.
- **Fix:** 0.3.0 reads the file twice, and the gateway refuses the second reading unless it has the hash of the first. A stalled write passed that
  too, so the first reading now begins with a seek for a hole, which waits for a write on ext4 and tmpfs.
- **Test:** `ChangingFile.AStoreThroughAMappingLeavesTheUploadWithADigestThatTheGatewayRefuses`, and `AWriteThatIsUnderWayIsWaitedFor`, which failed
  before and needs `userfaultfd`.
- **Tried:** a lease would refuse every file that is open for writing, and so break programs that flush a file and call `send` before they close it. A
  writer that pauses between two writes still has the file sent as it stands.

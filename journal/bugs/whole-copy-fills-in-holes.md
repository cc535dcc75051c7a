# A whole copy filled in the store's holes, and so did not fit

- **Found by:** An independent tester (a model), on groups. 0.3.2 has it too.
- **How it showed:** 7,000 small batches stayed uncollected while larger ones came and went between them. Segments of 146 MiB needed 821 MiB as a copy, on disks of 500 MiB. After a clean restart of all members the shard was never served again.
- **Cause:** The store punches holes of 16 KiB, and a feed left out only parts of 256 KiB that were all zero.
- **Fix:** A feed leaves out every page that is all zero, but for a file's last. The messages are as they were, so only the member that makes the copy needs the fix.
- **Test:** `WholeCopy.LeavesOutTheHolesBetweenSmallBatches`. In the first case the group is now whole again after its restart.
- **Cost:** None.

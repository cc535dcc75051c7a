# A shard on half full disks never returned after a power cut (partly open)

- **Found by:** an independent tester (a model), on replicas.
- **Showed:** with disks 60% full and a follower that was full or slow, the new owner filled a sound member's disk. That member failed, and every shard stopped.
- **Cause:** a holder's copy must stay until a new one is whole (rule 8), and the new one was written in full beside it. The choice of a second holder never looked at free space.
- **Fix:** the new copy starts as hard links to the old one's files, and is compared as in any mending. A file that differs, or is written to, becomes its own first.
  A member that has neither a copy nor the room for one is chosen last in its site.
- **Rejected:** mending the holder's copy in place. One lost disk in that time would leave no copy that counts.
- **Cost:** a file that differs anywhere is sent whole, and needs up to 64 MiB. The messages are unchanged, so an owner on 0.4.0 can feed such a copy.
- **Test:** `WithoutAFollower.*` and `BorrowedFiles.*`.
- **Still open:** a file system with no hard links, such as FAT, needs room for both copies (`WithoutAFollower.AShardRecoversFromAPowerCutWithoutHardLinksOrRoomForTwoCopies`). The shard returns once it has that room.
  Renaming the old copy's files after the adoption was designed, and not built. It needs a log on disk to finish the renames after a crash. An earlier release would not read that, and would delete the files that a stamped copy still lacks.

# A group whose disks all have 0 bytes left cannot collect to make room (open)

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** Three senders filled an inbox, and a collection took every disk to 0 bytes. `POST collected` got no answer, and after a restart of all members every peer got `503 no_owner`. A lone gateway drained.
- **Cause:** Space comes back only after a commit, and a commit needs a write at the second holder. The room that a journal sets aside is the owner's alone: `Recorder` does not ship it to the copies. In the first case the commit also waited behind batches' writes, as far as the code and the files that were left show. A new term needs a write too.
- **Fix:** None. [Two](large-batch-outruns-returning-room.md) [ways](small-batches-overfill-the-disks.md) in which a group reached this state by itself were fixed.
- **Tried, and dropped:** Each copy set 64 KiB aside after a journal's end. That passed the test below, whose group is idle and keeps its terms, but a real member's 60 MiB already serve that case first.
  It failed in four others, of which the first two are those that were reported: a batch under way, a restart of all members, the second holder's death, and disks that fill at one stroke.
  In the last, the first member to notice hands its shards on, and no new term can be saved. A whole fix needs a term that can begin with no space and no new copy, and a commit that passes a batch's writes. Both change the rules of replication.
- **Test:** `FullDisks.AGroupWithNoByteLeftCanCollect` is expected to fail. It runs a real inbox in a group, on simulated disks that another program fills. The collection succeeds once there is room again, and in three controls: a lone gateway, one full member, and 4 KiB left at the second holder alone.
  A simulated disk lacks the 60 MiB that a gateway holds aside, so it stands for one where those are gone too. The test has no batch under way, and no restart.
- **Cost:** None.
- **A lone gateway** shares one cause: with a batch's write under way and the 60 MiB gone, its commits wait behind that write until it has space or is restarted. `DiskFailure.ABankCanMakeRoomOnAFullDiskWithNoRestartThoughAWriteWasUnderWay` is expected to fail.

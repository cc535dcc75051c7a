# A group whose disks all have 0 bytes left cannot collect to make room (partly open)

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** Three senders filled an inbox, and a collection took every disk to 0 bytes. `POST collected` got no answer, and after a restart of all members every peer got `503 no_owner`. A lone gateway drained.
- **Cause:** Space comes back only after a commit, and a commit needs a write at the second holder. The room that a journal sets aside was the owner's alone: `Recorder` does not ship it to the copies. In the first case the commit also waited behind batches' writes, as far as the code and the files that were left show. A new term needs a write too.
- **Fix:** Each copy sets 64 KiB aside after each file of its journal. And full disks no longer begin terms that they may be unable to save: a member that turns full stands aside only after 300 ms, in which the others measure their disks and say so, and no shard moves to even the load while any member is full.
  [Two](large-batch-outruns-returning-room.md) [ways](small-batches-overfill-the-disks.md) in which a group reached this state by itself were fixed earlier.
- **Test:** `FullDisks.AGroupWithNoByteLeftCanCollect` and `FullDisks.AGroupWhoseDisksFillAtOneStrokeCanCollect`. They run a real inbox in a group, on simulated disks that another program fills. A simulated disk lacks the 60 MiB that a gateway holds aside, so it stands for one where those are gone too.
- **Cost:** 3 MiB on each disk. The shards of one full member move 300 ms later.
- **Still open:** The room alone was tried, and failed with a batch under way, after a restart of all members, after the second holder's death, and with disks that fill at one stroke. Only the last is mended. `FullDisks.AGroupWithNoByteLeftCanCollectAfterARestart` is expected to fail.
  The rest need a term that can begin with no space and no new copy, and a commit that passes a batch's writes. These were weighed, and not built:
  - Writing the file `group` in place. A torn write on every member, in one power cut, would lose the group. Two files that swap names need hard links and a third sync for each vote, and a restart needs room for mended copies as well.
  - Committing ahead of the batch's chunks. The same records name those chunks, so a crash would leave a batch with no bytes, which every release takes for damage.
- **A lone gateway** shares one cause: with a batch's write under way and the 60 MiB gone, its commits wait behind that write until it has space or is restarted. `DiskFailure.ABankCanMakeRoomOnAFullDiskWithNoRestartThoughAWriteWasUnderWay` is expected to fail.

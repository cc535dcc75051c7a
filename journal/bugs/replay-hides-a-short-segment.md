# A replay hid a segment that was cut short

**Found by** an independent tester (a model), on stores. After a crash, a receiver whose open segment had been cut logged nothing, and gave a receipt for a batch that it had lost.

**Cause.** The replay wrote the last chunks at their offsets, which made the file as long as it had been. The survey goes by the length.

**Fix.** Rule L11. An entry gives the file's length before its chunks, as a write of no bytes, which 0.6.0 and 0.7.0 replay with no effect. If the file is shorter, the replay leaves it so, and the start finds what it finds after a clean stop.

| Option | Why not |
|---|---|
| Take any gap before a logged write for a cut | Writes start on a page, and a member's copy has true holes. A wrong guess would drop confirmed data after a plain power loss |
| Have the survey look for holes | `tar -S` and compressing file systems make them in sound batches, so every file type would need the call, and the survey the checksums |
| Refuse to start | A short segment of the spool is fetched back from the peer today |

**Cost.** About 20 bytes in an entry. The log's chunks past the cut are not written, so they are lost with the rest of that file, as after a clean stop. `store salvage` before the start still saves them. A log that 0.7.0 left has no lengths, and is replayed as before.

**Test.** `Logged.AReplayLeavesAFileThatWasCutAsShortAsItIs`.

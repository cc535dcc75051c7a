# An open fork went on ageing

**Found by** an independent tester (a model), on client histories under faults. Batches in doubt lost their bytes, and on 0.2.0 the fork then ended by itself.

**Cause.** Retention ran for every book, and a fork was known only in memory.

**Fix.** Both sides store that the session is forked, and nothing in such a book ages. Its collected copies still give way to another session's new batch, but last of all,
since a disk that is full of them must not stop the other peers.

**Test.** `OldDisk.AForkStopsRetentionAtBothBanksAcrossRestarts`.

**A session that leaves the map** stays forked, and so never ages. That was listed as a bug, and is right. A map can leave a session out by mistake, and the copies in doubt may be the only ones:
if they aged, a map would resolve the fork by dropping batches that have receipts. Pending batches wait in the same way. The copies still give way when room is short.
`OldDisk.AForkedSessionDoesNotAgeWhileTheMapLeavesItOut` sends them again after the return, and sees a resolved session age outside the map.

**Cost.** A new kind of record, 18.

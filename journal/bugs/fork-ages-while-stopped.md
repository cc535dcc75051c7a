# An open fork went on ageing

**Found by** an independent tester (a model), on client histories under faults. Batches in doubt lost their bytes, and on 0.2.0 the fork then ended by itself.

**Cause.** Retention ran for every book, and a fork was known only in memory.

**Fix.** Both sides store that the session is forked, and nothing in such a book ages. Its collected copies still give way to another session's new batch, but last of all,
since a disk that is full of them must not stop the other peers.

**Test.** `OldDisk.AForkStopsRetentionAtBothBanksAcrossRestarts`.

**Cost.** A new kind of record, 18.

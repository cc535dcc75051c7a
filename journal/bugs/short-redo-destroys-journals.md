# A start on a short `redo` destroyed both journals

**Found by** an independent tester (a model), on stores. After a kill, with `redo` cut to 16 kB, the start wrote old frames over both sound files of the journal, removed `redo`, and only then refused. `store salvage` saved none of 2,701 batches.

**Cause.** Missing pages were read as zeros, so the highest entry that was left passed for the newest. Its writes were of a journal that had since been replaced.

**Fix.** Rule L10, in two parts. A page that is missing or unreadable in both halves is damage. That alone is too little, since zeroed or stale pages read well. So if the replay would change a journal, the start first reads
that journal with and without the log laid over it, and refuses if the log leaves less. Both refusals change nothing, and `store salvage` then reads the homes alone.

A first version refused at a member too, and `OldJournal.OfTheOwnerIsNotTakenAtTheWordOfItsPosition` failed: there the journal is the old one, and one shard's damage stopped the whole member.
A member now leaves that journal as it is, and the group compares the copy with the others.

| Option | Why not |
|---|---|
| Refuse any file shorter than its header says | A cut in the second half loses nothing, and must still start |
| Note the newest entry's number in the header | A stale copy of the whole file has a header that agrees with it |
| Check each logged frame against the journal's salt | It assumes that a member logs whole frames too. Reading the result assumes nothing |

**Cost.** After a power loss, each journal that the log changes is read twice more. After a kill the homes already have the bytes, and nothing more is read.

**Left.** A log that has lost its newest entries in both copies, and harms no journal, still passes for one with a torn write. No log with one sync can tell those apart.

**Tests.** The `Outdated` tests in `tests/store/logged_disk_test.cc`.

# Two peers' batches of one name in one folder: one was lost

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** Two `receive` commands for different peers saved one name at once. One file replaced the other, and
both batches were collected: 50 of 600. A later tester showed a second way, with no race: when the two files had the
same bytes, the second was neither saved nor printed.

**Cause.** The collector looked for a free name and then renamed over whatever had it. It also took any file with the
same name and bytes for its own, left from a lost cursor.

**Fix.** The rename never replaces, and a name that was taken meanwhile leads to the next. NFS has no such rename, so
collectors that share a folder also take turns on the file `.relaymesh-turn`. A lock on the folder itself was rejected:
`flock FOLDER relaymesh receive` would wait for itself. A file with the same bytes counts as the collector's own only if
no other peer uses the folder.

**Test.** `tests/bank/collector_faults_test.cc`: `TwoCollectorsOfOneFolderReplaceNoFile` and
`AnotherPeersFileOfTheSameNameIsKeptBesideItsOwnWhateverItsBytes`.

**Cost.** In a shared folder, a removed cursor can bring a second copy, as `NAME.2`.

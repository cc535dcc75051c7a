# A clean-up of old files let a second collector start

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** `find -mtime +7 -delete` removed `lock`, a second `receive` started beside the first, and batches
were saved empty and collected.

**Cause.** The lock was on a file that nothing ever touches. Both processes then wrote and renamed one draft. 0.3.0 had
narrowed this, by taking the lock again before each round.

**Fix.** `FolderLock` locks the folder itself, and the file too, since only that reaches other machines over NFS. Every
draft has a random name, so no two downloads share one.

**Test.** `tests/bank/collector_faults_test.cc`: `TheLockOutlivesACleanUp`.

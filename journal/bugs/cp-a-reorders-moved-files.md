# `cp -a` into the outbox made a moved file overtake

- **Found by:** an independent tester (a model), on the operator's tools.
- **Showed:** while `folders` was stopped, one file was written, a second was moved in with its marker, and a third came by `cp -a DIR/.`. The second went first.
- **Cause:** [a fix](chown-reorders-marked-files.md) took the folder's write time for its last change of names. The copy set that back, so the move passed for a `chmod`.
- **Fix:** a file that was born after that time shows it to be set back, and [the latest birth](chmod-after-cp-a-reorders.md) then counts.
- **Test:** `DropFolderTest.NotEvenIfACopyThenSetsTheFoldersDateBack`.
- **Cost:** one more call for each waiting file, while the folder's two times differ.
- **Open, with no fix possible:** if the copy brings no new file, or with no birth times, the disk is the same as after a `chown -R`, which calls for the other order. That half of the test is expected to fail.
- **Closed since:** Order is now by name: see [explicit hot folders](../explicit-hot-folders.md).

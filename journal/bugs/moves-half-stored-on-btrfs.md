# On btrfs, a power loss put collected files back in the inbox

- **Found by:** an independent tester (a model), on client histories with power cuts.
- **Showed:** files that were imported, moved to `done` and collected were in both folders afterwards, and were imported again. Sent files also turned up in `failed`, or as withdrawn.
- **Cause:** only one folder of each move was synced. That stores the whole move on ext4, and the tests modelled only that.
- **Fix:** both are synced, the new one first. A power loss between the two leaves one file with two names, so a collector takes one away as it starts.
- **Tests:** `PowerLoss.EachBatchIsShownWholeAndOnceWhereEachFolderReachesTheDiskAlone` and `ASentFileIsInNoOtherFolderWhereEachFolderReachesTheDiskAlone`.
- **Cost:** six more syncs of folders for each group of files that is sent, and one for each look that collects.
- **Not covered:** on the way out, a power loss between those two syncs may still leave a sent file's twin in `failed` or `sent`. Its id keeps it from going twice.

## An importer that starts first

- **Found by:** another independent tester (a model). The importer had moved the second name elsewhere, so the staged file was shown as new.
- **A fix that was undone:** a staged file with a second name that could not be found was held. A third tester stopped `receive` and made a backup by hard links, and 298 files that nobody had had were then hidden and collected. That needs no fault, so it was worse. `CollectorFaults.ABackupByHardLinksHidesNoStagedFile` guards it.
- **A wrong guess:** the tests' model had it that a sync of the old folder could leave a file with no name. On btrfs that sync stores the whole move, as the "directory trouble cases" in the kernel's `fs/btrfs/tree-log.c` say. It was the sync of the new folder, which came first, that stored half.

Real volumes under Linux 7.3 were copied just after one sync that followed a move, and the copies mounted:

| The sync was of | Usually | If btrfs had just committed by itself, as it does every 30 s |
|---|---|---|
| The new folder | The new name | Both names |
| The old folder, the file, or the volume | The new name | The new name |
| An unrelated file | The new name | The old name |
| The new folder, once the file was removed from it | No name | The old name |

- **Fix:** on btrfs the old folder is synced first. To sync the volume would do no more, and would wait for every other program's writes.
- **If another program syncs the inbox first,** there are still two names. An importer that takes one changes the file. So a staged file that has changed since the machine started, while its cursor has not, is held, and so are later ones. A backup by hard links or a `chmod -R` changes the cursor too, and holds nothing. The next tester showed that another reboot ended the hold, so an empty note now keeps it.
- **Evidence:** the real `receive` was cut off at each sync and rename, with a commit at each earlier one, and an importer then started first. Of 119 such cuts 7 doubled a file, and now none does or holds one. With another program's sync of the inbox 14 did, and now 7 hold it.
- **Tests:** `PowerLoss.OnBtrfsAnImporterThatStartsFirstGetsNoFileTwiceAndNoneThatWasCollected`, and `CollectorFaults.AHalfStoredMoveDoublesNoFileThatTheImporterTakesFirst`, which now has btrfs and the reboot that a power loss brings.
- **Cost:** no more syncs. A held file needs the staff.
- **Ruled out:** that `--collect removed` collects before the removal is synced. It syncs the inbox first, and the first of those tests fails without that.

## Still open

In the table's last case, the importer has removed the file and synced, and the disk has only the staged file, unchanged. That is the disk of any stop just before a move. It takes a commit, the import and the power loss, all between two syncs of the collector's.
An importer that moves the file to a folder of its own, and syncs that, leaves what a backup by hard links does. And another reboot, or a `chmod -R` of the whole root, before the collector's first start, hides the sign that would hold a file.

- **Tried, and failed:** holding every file that was staged in an earlier boot. It passed the test below, but stopped the inbox after a plain reboot during a backlog, and failed `CollectorFaults.ButARebootHoldsNoneThatWasNotTakenEvenAfterABackupByHardLinks`.
- **Fixed since:** [a synced note of the boot](../files-in-doubt.md) puts those files in doubt, and replaced the rule on timestamps and its tests.

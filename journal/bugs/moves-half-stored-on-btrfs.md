# On btrfs, a power loss put collected files back in the inbox (partly open)

- **Found by:** an independent tester (a model), on client histories with power cuts.
- **Showed:** files that were imported, moved to `done` and collected were in both folders afterwards, and were imported again. Sent files also turned up in `failed`, or as withdrawn.
- **Cause:** only one folder of each move was synced. That stores the whole move on ext4, and the tests modelled only that.
- **Fix:** both are synced, the new one first. A power loss between the two leaves one file with two names, so a collector takes one away as it starts.
- **Tests:** `PowerLoss.AlsoWhereEachFolderReachesTheDiskAlone` and `AndThereASentFileIsInNoOtherFolder`.
- **Cost:** six more syncs of folders for each group of files that is sent, and one for each look that collects.
- **Not covered:** on the way out, a power loss between those two syncs may still leave a sent file's twin in `failed` or `sent`. Its id keeps it from going twice.

## An importer that starts first

- **Found by:** another independent tester (a model). The importer had moved the second name elsewhere, so the staged file was shown as new.
- **A fix that was undone:** a staged file with a second name that could not be found was held. A third tester stopped `receive` and made a backup by hard links, and 298 files that nobody had had were then hidden and collected. That needs no fault, so it was worse. `CollectorFaults.ABackupByHardLinksHidesNoStagedFile` guards it.
- **Open:** whether the importer moves the file or deletes it, the disk is then the same as if it had never been shown. `CollectorFaults.AHalfStoredMoveDoublesNoFileThatTheImporterTakesFirst` is expected to fail. Untried: syncing the whole volume in place of each folder, and holding such a file only in a later boot.

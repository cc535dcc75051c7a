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
- **Fix:** a staged file with a second name that cannot be found is held. Deleting it would lose it if that name were a backup's.
- **Cost:** the staff must look at it, and the hot folders collect nothing past it until then.
- **Open:** an importer that deletes the file leaves no trace, and the disk is then the same as if it had never been shown. `CollectorFaults.AHalfStoredMoveDoublesNoFileThatTheImporterTakesFirst` has both cases, and the second is expected to fail. Syncing the whole volume in place of each folder is untried.

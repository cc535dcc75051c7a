# `receive` collected files that it had only staged

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** after a kill in the backlog of an ended channel, the next run collected 298 of 300 files that it had never printed. After SIGTERM and `find -name '*.xml' -delete`, it collected 297.
- **Cause:** the cursor passed a batch once it was staged. Only the process's memory knew which were yet to be shown. `--collect removed` had the same gap.
- **Fix:** the cursor lists the unshown batches, and none leaves that list without [a record of each hand-over](../record-of-hand-overs.md). One with no trace is in doubt.
- **Test:** `FilesInDoubt.AGatewayThatAwaitsBatchesIsNotToldOfThoseThatAreOnlyStaged`, `AStagedFileThatACleanUpTakesBetweenTwoRunsIsNotCollected`, `NorIsOneWhereRemovingCollects` and `AStagedFileFromABackupIsNotShownUnderALaterCursor`.
- **Cost:** one more save of the cursor for each group, and a doubt after such a clean-up.

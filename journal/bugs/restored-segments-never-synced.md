# A power loss soon after a restore emptied the restored segments

**Found by** an independent tester (a model), on stores. The gateway had caught up and given a new receipt, while what `tar` had written was still only in the cache.

**Cause.** A start wrote and synced the journal afresh, but no segment that it names.

**Fix.** Rule L12: a start syncs every file of the store's folder, and their names. `syncfs` would be one call, but it waits for every other program's writes on that volume, so a restart beside a busy writer could take a minute.

**Cost.** One sync for each file at each start. A file that is clean has nothing to write.

**Test.** `Logged.AStartSyncsTheFilesThatAnotherProgramHasRestored`.

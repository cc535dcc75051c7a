# After a restore that forks, a standby handed files over again

- **Found by.** An independent tester (a model), on the core, in a random history.
- **How it showed.** A backup was older than the sender's names, as a monthly one usually is. The session forked until its old batches were collected, and the sender then gave later ones back. A standby showed those with no doubt, though the primary had handed them over.
- **Cause.** In a fork, a start presumed only that the last collector had what the disk had. Nothing presumed again when the fork ended.
- **Fix.** It presumes as far as the sender has come, fork or no fork. That is stored at once, so it outlasts a restart.
- **Test.** `RestoredStore.TellsAStandbyOfBatchesThatComeBackOnlyAfterAFork`.
- **Cost.** In a fork of two different chains, a standby may doubt a few batches that no collector had.

# After a restore that forks, a standby handed files over again

- **Found by.** An independent tester (a model), on the core, in a random history.
- **How it showed.** A backup was older than the sender's names, as a monthly one usually is. The session forked until its old batches were collected, and the sender then gave later ones back. A standby showed those with no doubt, though the primary had handed them over.
- **Cause.** In a fork, a start presumed only that the last collector had what the disk had. Nothing presumed again when the fork ended.
- **Fix.** It presumes as far as the sender has come, fork or no fork. That is stored at once, so it outlasts a restart.
- **Test.** `RestoredStore.TellsAStandbyOfBatchesThatComeBackOnlyAfterAFork`.
- **Missed at first,** and found by a second tester (a model). `fork resolve` gives the numbers that it drops to new batches, so a standby had 497 future ones in doubt. Once the receiver has all that the sender has, nothing past that is presumed: `DoubtsNoNewBatchForTheNumbersThatAResolutionHasDropped`.

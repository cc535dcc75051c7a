# A batch that had been let in waited for ever for a small newcomer

- **Found by.** `operations_small_member`, in 2 of about 40 runs on a busy machine.
- **Cause.** A newcomer stands aside for a batch that is too large for it, but heard only of those that an inbox turned away. One that was let in while it stood aside then waited for a grant that it could never give.
- **Fix.** It hears of every batch that waits for room with nothing to collect.
- **Test.** `SharedDisk.ABatchThatWasLetInAndGetsNoGrantIsReportedSoThatASmallNewcomerStandsAside`.

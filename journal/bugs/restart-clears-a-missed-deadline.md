# A sender's restart turned a missed deadline into "on course"

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** Over 100 batches from before the deadline had no receipt.
- **Cause:** A gateway dates its backlog from its start. The coordinator kept the older date only until the first receipt.
- **Fix:** A status gives each channel's numbers, and the coordinator dates them as the gateway does, with the same class. That covers a change of owner too. The sum of the channels would not do, since one's receipts would stand in for another's.
- **Test:** `OverviewTest.ADeadlineStaysMissedOnceARestartedGatewayHasOnlySomeOfItsReceipts` and `NoOtherChannelsReceiptsClearAMissedDeadline`. In `ADeadlineStaysMissedUntilItsBacklogClears`, the receipt now raises `receipted_seq`, as a real one does.
- **Cost:** About 12 bytes of a status for each channel with a backlog, which 0.4.0 skips.
- **A second tester (a model)** lost the dates of the last 2 s, since a status dated only the first batch. It now gives the newest marks too: `OverviewTest.BatchesFromBetweenTwoReportsKeepTheGatewaysDates`.
- **A restart of both** lost the dates too. A coordinator with a deadline now keeps two marks for each channel in `data_dir/backlogs`: the last before the deadline, and the newest.
  `OverviewTest.ARestartOfGatewayAndCoordinatorDoesNotClearAMissedDeadline` hands them to its new board, and `test_a_backlog_outlives_its_gateway_the_coordinator_and_the_deadline` kills both processes. It costs the coordinator up to two small synced writes a second.
- **The upgrade of a sender of 0.4.0** lost a named channel's age, since that release gives only the sum. The coordinator now follows the sum until that backlog is gone: `OverviewTest.TheUpgradeOfAGatewayThatNamedNoChannelsDoesNotClearAMissedDeadline`. Another channel's receipts can stand in for those batches, as they did before the upgrade.
- **A tester (a model)** showed that this lost the unnamed channel's dates when a member of 0.4.0 took over. The sum now starts from the first channel's: `OverviewTest.ANewOwnerThatNamesNoChannelsDoesNotClearAMissedDeadline`. If several channels have been used, such a takeover can still lose them, as it did before.
- **A gateway that restarts before any report of the batch** has reached this coordinator's disk cannot be dated by anyone. The answer is then "Cannot tell", and names the session: `OverviewTest.ABacklogThatARestartedGatewayCannotDateIsNotKnownToBeInTime`. So it is after such a takeover.
  For an exact answer the store would have to give the time at which it accepted each batch, which was not tried. Nor was the same file at the gateway: it would not follow a shard to its new owner, and a restored backup would call delivered batches overdue.

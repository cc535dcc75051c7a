# A sender's restart turned a missed deadline into "on course" (partly open)

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** Over 100 batches from before the deadline had no receipt.
- **Cause:** A gateway dates its backlog from its start. The coordinator kept the older date only until the first receipt.
- **Fix:** A status gives each channel's numbers, and the coordinator dates them as the gateway does, with the same class. That covers a change of owner too. The sum of the channels would not do, since one's receipts would stand in for another's.
- **Test:** `OverviewTest.AlsoOnceARestartedGatewayHasSomeOfItsReceipts` and `AndNoOtherChannelsReceiptsStandInForThem`. In `ADeadlineStaysMissedUntilItsBacklogClears`, the receipt now raises `receipted_seq`, as a real one does.
- **Cost:** About 12 bytes of a status for each channel with a backlog, which 0.4.0 skips.
- **Still open:** If the coordinator has restarted too, nobody knows the age. The store would have to keep when it accepted each batch. `OverviewTest.NorDoesARestartOfBothClearIt` is expected to fail.
- **A second tester (a model)** lost the dates of the last 2 s, since a status dated only the first batch. It now gives the newest marks too: `OverviewTest.BatchesFromBetweenTwoReportsKeepTheGatewaysDates`. A sender of 0.4.0 gives no channel's numbers, so its upgrade still loses a named channel's age.

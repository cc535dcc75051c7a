# The dashboard said "on course" while a session refused every batch

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** A collector stopped, and receipted batches filled the sender's spool. Every batch got `429`, and the session stayed `protected`, with no alert.
- **Cause:** Only the API remembered the refusals, and with every batch receipted there was no backlog to stall.
- **Fix:** The gateway's report says so, in an extension that older coordinators skip. The session is then blocked, with the cause `spool_full`.
- **Test:** `OverviewTest.AFullSpoolBlocksThoughNothingIsPending`.
- **Cost:** None.

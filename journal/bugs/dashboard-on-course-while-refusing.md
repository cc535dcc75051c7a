# The dashboard said "on course" while every batch got `503`

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** With two of three relays paused, for the 10 s until the `422`. With a gateway that had only the keys of a later map, for good.
- **Cause:** A status gave both as `degraded`, which takes batches.
- **Fix:** A status says that the session turns batches away, and the coordinator counts it as blocked.
- **Test:** `OverviewTest.ASessionThatTurnsBatchesAwayIsBlocked`. It needs the new field, so only the tester's script was seen to fail.
- **Cost:** An extension of a status, which earlier releases skip.

# After a group's owner was paused, the dashboard counted its traffic again

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A group sent 20 MB once. After a pause of 4 s, `relaymesh_mesh_recent_payload_bytes` went from 19.9 to 39.3 MB. The ledger was right.
- **Cause:** The coordinator took the growth between running totals of different members, and all of a total when a member reported the session anew.
- **Fix:** It keeps each process's last totals, and takes the growth from those.
- **Test:** `OverviewTest.AMemberThatOwnsASessionAgainAddsOnlyWhatIsNew`.
- **Cost:** None.

# The dashboard counted a session's past dollars again when it returned to the map

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A session left the map for 5 s. With no new traffic, the billed cost doubled.
- **Cause:** While it was out it was reported with no dollars, which looked like a total that had started again.
- **Fix:** The coordinator keeps the earlier total over a report of none.
- **Test:** `OverviewTest.ASessionThatReturnsToTheMapAddsOnlyItsNewCosts`.
- **Cost:** None.

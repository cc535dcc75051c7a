# Stops and `history` refused the times of the product's own logs

- **Found by:** An independent tester (a model), on the operator's commands.
- **How it showed:** Milliseconds and `+00:00` were refused.
- **Cause:** Each had its own list of patterns.
- **Fix:** Both use `parse_moment`, which fills in what was left out and calls `parse_rfc3339`. A stop is widened to whole seconds, since pages have no finer times and a fraction would be left as a gap.
- **Test:** `test_stops_and_history_take_any_time_of_rfc_3339_in_utc` and `CoverageTest.AStopMayHaveAnyTimeOfRfc3339AndIsWidenedToWholeSeconds`.
- **Cost:** None.

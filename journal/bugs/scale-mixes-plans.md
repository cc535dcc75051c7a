# `plan --scale` let a standby session grow twice as far as it can (partly open)

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** A standby session of 50 Mbit/s had four routes of 100. `first_slowing` said 4, and the same command slowed it from 2.
- **Cause:** The figure was the LP's, in which a session mixes plans. It runs only one, and a standby route needs the whole rate.
- **Fix:** The LP's figure is a bound. The allocator is asked just below it, and if it slows a session, the figure is found by halving, to 4%.
- **Test:** `SharedUplinks.OnStandbyTheyGrowOnlyAsFarAsOneRouteCarries`.
- **Cost:** `--scale` takes one more allocation of stripes, and up to ten where the bound is loose.
- **Still open:** Halving assumes that what fits at one scale fits at all below it. Two more testers showed that rounding does not keep to that, by 1% of a rate. A search of small networks found a standby session that loses 40%.
  `SharedUplinks.AndNoneIsSlowedWellBelowThatFigure` is expected to fail. No change to the rounding was tried.

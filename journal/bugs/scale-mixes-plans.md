# `plan --scale` let a standby session grow twice as far as it can

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** A standby session of 50 Mbit/s had four routes of 100. `first_slowing` said 4, and the same command slowed it from 2.
- **Cause:** The figure was the LP's, in which a session mixes plans. It runs only one, and a standby route needs the whole rate.
- **Fix:** The LP's figure is a bound. The allocator is asked just below it, and if it slows a session, the figure is found by halving, to 4%.
- **Test:** `SharedUplinks.OnStandbyTheyGrowOnlyAsFarAsOneRouteCarries`.
- **Cost:** `--scale` takes one more allocation of stripes, and up to ten where the bound is loose.
- **A second fault:** Halving assumes that what fits at one scale fits at all below it, and rounding does not keep to that. Of 400 random networks with 3 to 7 uplinks, 23 slowed a session at one of ten scales from 0.5 to 0.955 of the figure, and one as low as 0.7.
- **Options:** More moves in the rounding would mend some networks and prove nothing. Trying many scales would lower the figure, and leave the sessions slowed.
- **Fix:** Plans that fit at a high rate fit at a low one. The search now depends only on the ratios of the rates, so the allocator can repeat it when rounding has slowed a session, and take the plans that it found. None of the 400 is slowed now.
  The figure is the same at the median, and at worst 13% lower. In 6 of the 400, as before, all sessions fit again at 1.1 of it.
- **Tests:** `SharedUplinks.NoneIsSlowedWellBelowTheFigureOfScale` and `SharedUplinks.TheFigureOfScaleHoldsAtEveryLowerScaleForRandomSessions`.
- **Cost:** An allocation that slows sessions, and none by over half, takes one more LP, and up to twelve allocations of stripes if that LP leaves hope. Others take nothing more.

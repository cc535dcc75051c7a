# Routes that share carriers hid a broken cut

- **Found by.** `RandomMap`, at seed 3354. Its judge is right.
- **How it showed.** At z = 1 by carrier, two carriers failed and left one route. With either alone out, the session is `protected`. With both, it stayed
  `degraded` and sent every batch with no surplus, where it should refuse.
- **Cause.** `shortfall_in`, in `src/protocol/blame/standing.cc`, counted routes that share no carrier. For relays, z+1 of those is the cut condition. For carriers
  the condition is weaker: three routes may share a carrier in each pair, and yet survive any one. A failure that leaves such routes counted as leaving one, so it
  seemed to explain the whole shortfall, and the second failure was left out.
- **Fix.** It counts how many carriers it takes to separate the banks. It starts from the routes that share none, and raises the count while the planner's
  `CarrierLanes::cover` finds routes that survive so many. `untested_failures` made the same mistake in choosing spare routes to test, and now takes those routes.
  The rule that spares a session whose failures z carriers can explain is unchanged.
- **Test.** `Feasibility.TwoCarriersThatBreakTheCutOnlyTogetherGiveARefusal` and `RareMap.RoutesThatShareCarriersHideNoBrokenCut` (seed 3354) fail without the fix.
  `Feasibility.OneCarrierGivesNoRefusalThoughEachTwoRoutesShareOne` guards against a refusal within z. Of the first 15,000 seeds of `RandomMap`, those that count
  carriers all pass, where only 3354 failed before.
- **Cost.** One more search of at most 4 million steps for each count, only where a session counts carriers and too few routes share none. The problem is NP-hard:
  if the search runs out of steps, the count stays at what it has proved, which is never less than before.

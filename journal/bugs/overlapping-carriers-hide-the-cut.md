# Open: routes that share carriers hide a broken cut

- **Found by.** `RandomMap`, at seed 3354. Its judge is right.
- **How it showed.** At z = 1 by carrier, two carriers failed and left one route. With either alone out, the session is `protected`. With both, it stayed
  `degraded` and sent every batch with no surplus, where it should refuse.
- **Cause.** `shortfall_in`, in `src/protocol/blame/standing.cc`, counts routes that share no carrier. For relays, z+1 of those is the cut condition. For carriers
  the condition is weaker: three routes may share a carrier in each pair, and yet survive any one. A failure that leaves such routes counts as leaving one, so it
  seems to explain the whole shortfall, and the second failure is left out.
- **Fix.** None was tried. The search should ask whether some z carriers separate the banks, as the planner does.
- **Test.** `Feasibility.TwoCarriersThatBreakTheCutOnlyTogetherGiveARefusal`, expected to fail.

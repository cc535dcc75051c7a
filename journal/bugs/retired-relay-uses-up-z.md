# A drained relay that had stopped used up z

- **Found by.** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed.** After a relay was drained and stopped, as the manual says, one real failure gave `422` without end. In 0.2.0
  that took z in carriers. In the unreleased 0.3.0 it happened with z in relays too, but no longer for a revoked relay.
- **Cause.** A draining relay stays in the graph at a high price, so its dead links counted as a second culprit.
- **Fix.** `find_shortfall` and `assess` leave out each draining relay that seems to have failed, unless the map is infeasible
  without it.
- **Test.** `Retirement.UsesUpNoneOfZ` and `ARelayThatDrainsAndCannotBeSparedStillCounts` in `tests/protocol/feasibility_test.cc`.
- **Cost.** One more search in each assessment while such a relay is out.
- **What was tried.** At first each set of evidence (reported, tested, proved) chose its own graph. A stopped relay is only
  reported, so the tested set took it for a way round, and a rightful refusal never came. The graph is now chosen once.

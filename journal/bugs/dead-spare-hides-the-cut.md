# A dead spare relay hid a broken cut

- **Found by.** An independent tester (a model), on sessions and random maps.
- **How it showed.** A relay that no plan used was killed, and then two of three routes at z = 1. The session stayed `degraded`, answered `202`, and
  sent every batch over the one route, with no surplus.
- **Cause.** Only the fewest links that explain a shortfall were tested, and a refusal rests on tests alone. The spare was known to be dead only by report,
  so by the tests it was still a way round.
- **Fix.** While tests do not bear a shortfall out, the first failing link of each route that they leave open is tested too.
- **Test.** `Feasibility.ADeadSpareRelayDoesNotHideACut`. `RandomMap` took delivery for an answer wherever a route was left. It now demands a refusal if the break needs more than z faults.
- **Cost.** Up to z+1 more tests in a round, until the session holds its batches.

# Answers come late after a lag, or from a gateway that seldom runs (open)

- **Found by:** our own random maps.
- **Showed:** every link lags by up to 0.6 s, and two relays begin to drop just as that ends. New batches wait, and get `503` after 5 to 6 s, and `422` after 15 to 18 s.
  In 3 of 2,000 fresh maps of `RandomAnswers`, each with a dropper, the `422` took 41 to 44 s. In one, a peer that died beside a dropper brought `503` for 0.4 s.
  An earlier build had 2 and 1. They were not traced, and `RareAnswers.AreRefusalsInTimeForDroppersAfterALag` and `AreNoRefusalWhenThePeerDiesBesideADropperAfterALag` show them.
- **Cause:** traces are given up to 3 s more while answers come late. During the lag itself, with the cut whole, a check went unpassed for 9 s.
- **Tried:** allowing 1 s brought the `503` after 4.2 to 4.8 s. Allowing 0.3 s brought it after 3.0 to 3.6 s, which is still late, and batches were first accepted in four runs of five, against one.
  300 overloaded seeds showed no other harm, but the allowance is for meshes of 40 gateways, which we did not run. It was not kept.
- **Tests:** `ThreeRoutes.AreInDoubtInTimeAfterALag` and `AreRefusedInTimeAfterALag`, expected to fail.

A gateway that gets a processor for 1 ms in each 1.6 s answers `503` for two turns after a repair (`GetBatchesAcceptedAgainInTimeByAGatewayThatSeldomRuns`).
In its first turn it knows just what it would if the cut were still broken, and `StarvedSender` demands a `503` for that. Each round trip of a dial or a test then takes one more turn. So no rule meets both times, and we tried none.

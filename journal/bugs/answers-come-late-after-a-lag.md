# Answers come late after a lag, or from a gateway that seldom runs (open)

- **Found by:** our own random maps.
- **Showed:** every link lags by up to 0.6 s, and two relays begin to drop just as that ends. New batches wait, and get `503` after 5 to 6 s, and `422` after 15 to 18 s.
  On map 61360 of `RandomAnswers`, one of 400 fresh ones, the `422` took 27 s. That was not traced.
- **Cause:** traces are given up to 3 s more while answers come late. During the lag itself, with the cut whole, a check went unpassed for 9 s.
- **Tried:** allowing 1 s brought the `503` after 4.2 to 4.8 s. Allowing 0.3 s brought it after 3.0 to 3.6 s, which is still late, and batches were first accepted in four runs of five, against one.
  300 overloaded seeds showed no other harm, but the allowance is for meshes of 40 gateways, which we did not run. It was not kept.
- **Tests:** `ThreeRoutes.AreInDoubtInTimeAfterALag` and `AreRefusedInTimeAfterALag`, expected to fail.

A gateway that gets a processor for 1 ms in each 1.6 s answers `503` for two turns after a repair (`AreAcceptedAgainInTimeByAGatewayThatSeldomRuns`).
In its first turn it knows just what it would if the cut were still broken, and `StarvedSender` demands a `503` for that. Each round trip of a dial or a test then takes one more turn. So no rule meets both times, and we tried none.

# `may-stop` said yes beside a failure, and batches were then refused

- **Found by:** an independent tester (a model), on the operator's upkeep.

| How it showed | Why |
|---|---|
| One member of a group lost its line. `may-stop --max 3` offered all three of the bank's relays, and the slack was -2 | The members' failing links are pooled, so the session seemed to have no route to lose |
| Beside a dark carrier, a sound relay that a protected session needed could stop | One bank accused it, so it counted as out already |
| A degraded session got `422` after two relays stopped at its other bank, and its slack stayed 0 | It kept its one route, but the wave broke another cut by more than z failures |

- **Cause:** every reported failure lowered what a session had to keep.
- **Fix:** a yes must hold [whichever of the failures are real](../may-stop.md#a-yes-holds-whichever-failures-are-real). Only a relay that is down costs nothing to stop. The slack on a session's page is negative if its sender refuses, and never if it is protected.
- **Tests:** `StopPlanner.TurnsNoNoIntoAYesForMoreDoubt`, `StopPlanner.LetsNoWaveBreakAnotherCutOfADegradedSession`, `OverviewTest.TheSlackOnASessionsPageAgreesWithItsState`, and `cases_may_stop_yes`.
  The oracle of the two random tests of `StopPlanner` had the old rule. It now tries every subset of the failures, and so names every session that it named before.
- **Cost:** while a member is cut off, none of the relays that its bank needs gets a yes. Nor does an accused relay that runs, if a session has no route to spare.

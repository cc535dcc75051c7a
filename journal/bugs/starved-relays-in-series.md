# Starved relays in series give `422`, though no stall lasts 2.5 s

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** Two of three routes each had two relays that ran for 0.2 s after each stall of 2.1 s, at different times. Six batches got `422`. With one such relay on each route, none did.
- **Cause.** The wait for a stall to end counts from the oldest silence. The link behind a stalled relay cannot be tested again, so its silence joins the next stall of the relay before it.
- **Tried.** Counting from the newest silence passes the test. But paused relays are then refused after over 3 s, and `StarvedRelays.AreNotOnesThatArePausedAgainAndAgain` fails.
  Taking stalls of up to 2.5 s for brief ones does not pass the test.
- **Test.** `StarvedRelay.ShortGapsOfRelaysInSeriesRefuseNoBatch` is expected to fail.

**Closed** by [the third answer](../not-known-yet.md). Its test now passes.

# One wide, slow or distant failure got batches refused

- **Found by:** an independent tester (a model), on routes and refusals.
- **How it showed:** on maps with no route to spare, and z = 1, batches got `503 checking_routes` where 0.4.1 gave every receipt.

| Fault | Why no round passed |
|---|---|
| A carrier of 28 relays drops | An excuse needed a fresh failure on each of 400 links, and the first were stale before the last were tried |
| A carrier is 600 ms a link slower than the map | Its late links counted as many relays, so the mesh passed for overloaded, and each trace waited 3 s longer. The failures came too late to give any lease |
| Seven peers have one late relay each | The same |
| A relay drops behind links of 300 ms | Its trace took 3 s to fail, and the lease ran for 2.7 s from the sending |

- **Cause:** a round waited for failures that were good enough for blame, on every link. Blame is patient on purpose, and its patience is shared by all sessions.
- **Fix:** [brisk traces, and a sample of the links](../rounds-find-their-own-stops.md). A route that stops counts towards the lease's term as if it had answered in the map's time. The lag leaves out what z carriers explain, by the function that also weighs a shortfall (`links_within_z`).
- **Tests:** the four `WideFaults` tests that end in `NoBatchRefused`.
- **Still so:** the late relays of many peers pass for a lag, as an overload of those relays would. That slows blame, and no longer the lease.

# A starved gateway answered `503` before it could learn that the mesh lagged

- **Found by.** CI, and then 3 of 8 runs of `mesh_overload` under the sanitizers, each on a core of its own.
- **How it showed.** 3 to 17 batches got `503 checking_routes` in the run's first seconds, with no fault in the mesh.
- **Cause.** An upload outwaits a doubt by eight times the mesh's lag. Ten refusals were logged, and each had got round that in one of two ways.
  Eight came while the lag was still 0, up to 1.2 s before the first late answer was read. In seven of those, the gateway had just had a pause of its own.
  The other two had `wait=0`, and were refused before their bodies, and so before the lobby, though the lag was 2 s.
- **Fix.** The lag is now the greater of the mesh's and the gateway's own, which is its loop's longest recent turn if that took 50 ms or more. An upload with no wait goes to the lobby before its body is read.
- **Test.** `LobbyTest.AGatewayThatLagsHoldsEvenABatchWithNoWaitThroughABriefDoubt`. `mesh_overload` is unchanged.
- **Cost.** After a long turn, a right `503` comes up to eight such turns later, and at most 5 s.
- **Wrong guess.** That restoring the wait for the mesh's lag had been enough. One run of CI had passed.

| Runs with a `503` | Before | After |
|---|---|---|
| The whole test | 3 of 8 | 0 of 32 |
| Its first 20 s | 3 of 8 | 0 of 32 |

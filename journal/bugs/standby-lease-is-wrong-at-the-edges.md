# A standby session's lease is too short on long routes, and too long with sparse batches (open)

An independent tester (a model), on routes, found both. The causes come from reading, and no fix has been tried.

## Long routes

- **Shows:** with links of 1.5 s and z = 1, the death of the one relay in use gave `503` for about 6 s in 4 runs of 9. With links of 0.9 s, or the full surplus, it never did.
- **Cause:** the generations in flight are lost. The lease allows one term from their sending, which is at most 12 s. In that time the loss must be noticed, and a round or a resend of 6 s must pass.
- **Test:** `StandbySessions.OnLongRoutesRefuseNothingWhenOneRelayDies`, marked as expected to fail.

## Sparse batches

- **Shows:** with a batch every 4 s and forgers on both spare routes, a batch got `200` 8 to 16 s after the cut broke, in 4 runs of 17.
- **Cause:** only a round that a batch waits for carries probes. The rounds of an idle session have none, and extend the lease all the same.
- **Options:** probes in those rounds would raise an idle session's bill. Not counting them would make each sparse batch wait for a round.
- **Test:** `test_a_standby_session_with_sparse_batches_accepts_none_beside_forgers`, marked as failing by chance. In virtual time it did not show in 60 runs, so the cause may be another.

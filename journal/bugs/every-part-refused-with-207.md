# A repeated request got `207` with every part refused

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** After a restart with the peer down, the verdicts were 503, 503, 503, which `curl --fail` takes for a success.
- **Cause:** Only the last verdict was taken for the refusal, but a batch can also be refused while it waits for its receipt.
- **Fix:** The first refusal ends the verdicts. If a new batch behind it was accepted meanwhile, "not tried" would be false, so the request gets `504 in_doubt`.
- **Test:** `test_a_repeat_whose_first_batch_is_refused_gets_that_error`. No test reaches the `504`.

# `fork resolve` said "no fork to resolve" after it had resolved the fork

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a connection broke before the `204`. The command exited with 1 and `400`, and never listed what it had resent and dropped.
- **Cause:** the client repeats a request that gets no answer, and the command reported the repeat's refusal.
- **Fix:** a refusal stands only if the fork does. If it is gone, and the outbox has just the batches that were to be resent, the command succeeds.
  In any other case it lists the batches, and says that the fork may have been resolved.
- **Tests:** `test_a_resolution_whose_answer_is_lost_is_not_called_refused` and `test_another_resolution_is_not_taken_for_one_whose_answer_was_lost` in `tests/api/sending_test.py`.
- **Cost:** a `503` gets that doubtful answer too. So does a lost answer if the token lacks the scope `send`, which the look at the outbox needs.

# A fork that said `ends_if_sent_again` did not

- **Found by:** an independent tester (a model), on the store.
- **Showed:** `send` of three files stopped at the first with `409 forked`, each time, so the others' bytes never came.
- **Cause:** a repeat of a pending batch got the session's refusal, even when it had just supplied its own bytes.
- **Fix:** in such a fork the batch is still pending, so its repeat gets `202` once its bytes are durable.
- **Test:** `RottenSpool.NoRepeatIsRefusedWhileALaterBatchHasYetToBeSentAgain`.
- **Later:** [batches that are damaged in place](damage-found-one-at-a-time.md).

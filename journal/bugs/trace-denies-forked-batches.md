# In a fork, `trace` denied every batch

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** `GET /v1/trace` gave `404 unknown_batch` for a batch whose receipt the same gateway served.
- **Cause:** Of the look-up's refusals, only `catching_up` counted as doubt.
- **Fix:** A fork or a failed disk is passed on as `409` or `507`, with the cause and the next step.
- **Test:** `ForksTest`, which now traces a batch in doubt.
- **Cost:** None.

# Behind a proxy, `send` called a delivered batch refused

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a gateway died between its commit and its answer. `send` said "was refused" of the proxy's `502`, and the batch arrived.
- **Cause:** only `504` and `507` counted as doubt.
- **Fix:** after any 5xx it says that the batch may have been accepted. Even the gateway's own `503` can follow another member's silence.
- **Test:** `test_a_file_that_a_proxy_answered_for_is_not_called_refused` in `tests/api/sending_test.py`.
- **Cost:** it says so too of a batch that only ever got `503`.

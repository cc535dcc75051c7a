# A replaced gateway said that there were no more receipts

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** `GET /v1/receipts` was empty, and a look-up gave an old `accepted_through`, though the replacement had delivered more.
- **Cause:** Each handler had to remember to ask the peer first, and the two newest did not.
- **Fix:** They ask. A test now walks all of `openapi.json`, and fails for an operation that nobody has classed.
- **Test:** `test_no_batch_is_denied_while_the_peer_is_silent`.
- **Cost:** A round trip for each, or 5 s while the peer is down, unless the client sends `max-stale`.
- **Ruled out:** `GET /v1/forks` and a bundle's seal do not ask. They tell what this gateway holds, and deny no batch. Asking about forks would also fail a `send` that has all its receipts, if the peer then stops.

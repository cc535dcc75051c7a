# A limited token saw other peers' files, and all metrics

- **Found by:** an independent tester (a model), on the API.
- **Showed:** `status b` named the waiting files of c, and `/metrics` had every peer's series.
- **Cause:** The hot folders' report was added whole, and `/metrics` is served outside the gateway's routes, where limits are checked.
- **Fix:** A report about one peer keeps only what is known to be about it. `/metrics` refuses a limited token.
- **Test:** `test_a_limited_token_opens_only_what_keeps_to_its_peer_or_channel`, which walks all of `openapi.json`, and `test_a_limited_token_is_not_shown_another_peers_files`.
- **Kept:** The gateway's own problems, failing links and suspects. Any of them may be why that peer's batches wait.

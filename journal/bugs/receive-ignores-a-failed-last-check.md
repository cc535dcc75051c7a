# `receive --all` said "nothing new" though its last check had failed

- **Found by:** a developer (a model), by reading.
- **Showed:** a stand-in gateway answered the last poll, of every channel, with `503 no_owner`, and the command exited with 0.
- **Cause:** a gateway of 0.3.3 refuses that poll, so every error but `catching_up` was ignored.
- **Fix:** only a refusal of the request itself, such as `400` or `403`, is ignored.
- **Test:** `test_receiving_from_all_fails_if_its_last_check_gets_no_answer`.
- **Cost:** none.

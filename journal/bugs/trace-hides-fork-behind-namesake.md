# `trace` showed the peer's file in place of one in doubt

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** both banks had sent an `EOD.csv`. With its own in doubt, `trace` showed only the other, and exited with 0.
- **Cause:** a direction's refusal counted only if nothing was found.
- **Fix:** a batch in doubt of that id or name gives `409 forked`. Otherwise a direction that cannot tell is named in a warning, so that one stopped session hides nothing of the other.
- **Test:** `test_trace_does_not_show_the_peers_file_in_place_of_a_batch_in_doubt_of_that_name` in `tests/api/sending_test.py`.
- **Cost:** none.

# `send` called a batch in doubt stored if it could not ask about forks

- **Found by:** a lead from reading the code (by a model). A test then showed it.
- **Showed:** a proxy answered the question with `502`, and `send` printed the old receipt and exited with 0.
- **Cause:** a failed question counted as no fork.
- **Fix:** it asks again until `--wait` runs out. A gateway that gives the receipt twice, and is catching up after each, has a session that has left the map, and is not waited for.
- **Test:** `test_a_batch_whose_fork_cannot_be_asked_about_at_first_is_not_called_stored` in `tests/api/sending_test.py`.
- **Cost:** a proxy must pass `GET /v1/forks/PEER`.

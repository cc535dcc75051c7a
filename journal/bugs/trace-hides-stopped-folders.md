# `trace` showed yesterday's file with no warning while the hot folders were dead

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** `folders` was killed, and today's `EOD.csv` lay in the outbox. `trace` said that the peer had collected it.
- **Cause:** [the warnings](trace-shows-yesterdays-file.md) took the folders' last report as current, whatever its age.
- **Fix:** a report that is over 10 s old gets a warning, as in `status`.
- **Test:** `test_an_earlier_file_of_that_name_hides_no_hold_up` in `tests/api/trace_test.py`.
- **Cost:** none. A gateway that has had no report since its start cannot tell that the bank has hot folders.

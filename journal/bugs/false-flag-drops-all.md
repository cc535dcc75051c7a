# `fork resolve --drop-all=false` dropped every batch in doubt

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** the command printed `dropped pay` and exited with 0.
- **Cause:** the parser counts a flag that is set to false as the one decision that it requires. The flag's value was never read, so an empty list went out.
- **Fix:** the command refuses unless one of the three decisions holds.
- **Test:** `test_a_flag_that_is_set_to_false_decides_no_fork` in `tests/api/sending_test.py`.
- **Cost:** none.

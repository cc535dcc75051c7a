# An empty `RELAYMESH_GATEWAY` meant the default gateway

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** `RELAYMESH_GATEWAY= relaymesh send` delivered a test file through the real gateway.
- **Cause:** CLI11 passes over an empty variable, so the check of values never saw it.
- **Fix:** every command refuses an empty variable of one of its options, unless the flag is given.
- **Test:** `test_no_option_takes_an_empty_value_from_its_variable_unless_a_flag_wins` in `tests/api/arguments_test.py`.
- **Cost:** a script that sets one to nothing must unset it.

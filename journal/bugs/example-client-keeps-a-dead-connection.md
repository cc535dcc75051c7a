# The example client hung on a dead machine, and never recovered from an error

- **Found by:** an independent tester (a model), on clients and proxies.
- **Showed:** `reader.py` waited for ever after its gateway's machine lost power. After one refused connection, every call of `many.py` raised `CannotSendRequest`.
- **Cause:** the connection had no timeout, and was kept after an exception.
- **Fix:** a call fails 30 s past its wait, and any exception closes the connection.
- **Test:** `test_its_client_gives_up_a_silent_gateway_and_can_repeat_any_failed_call`.
- **Cost:** none.

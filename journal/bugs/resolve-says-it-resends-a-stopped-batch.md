# `fork resolve` said "resending" of a withdrawn batch

- **Found by:** an independent tester (a model), on expiry and withdrawals.
- **Cause:** it printed the staff's decision, and not what follows from it.
- **Fix:** it prints "stopped" for a batch that is withdrawn, stopped or past its expiry by the command's clock. The gateway acts as before.
- **Test:** `test_a_resolution_does_not_say_that_it_resends_a_stopped_payment`.

# A waiting `send --all` sent again what a fork had dropped

- **Found by:** an independent tester (a model), on the commands.
- **Showed:** the command was paused through a fork and its resolution, and the peer got a payment twice.
- **Cause:** it took `unknown_batch` for a lost disk.
- **Fix:** it looks its files up before it submits, and follows the epochs with the hot folders' `Position`.
- **Test:** `test_a_send_to_all_that_missed_a_fork_does_not_send_what_was_dropped`.
- **Left:** an upload that got no answer is checked only against `dropped`, and `send PEER` repeats one with no check.

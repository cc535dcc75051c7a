# A new `send` refused a file that a fork had dropped before it began

- **Found by:** an independent tester (a model), on the hot folders and `send`.
- **Showed:** after `503 catching_up`, a deliberate resend by `send --all` exited with 1.
- **Cause:** the check for drops took that refusal for a try that might have been accepted.
- **Fix:** a gateway's own `503` has no effect, so a command does not count it as its try.
- **Test:** `test_a_new_command_sends_a_dropped_file_though_the_gateway_was_catching_up`.

# `send --all` sent a file again before a restored gateway had heard its peer

- **Found by:** reading, after the hot folders' `Position` got its third answer.
- **Showed:** with a mock gateway that had changed its epoch and gave no `peer_epoch`, the file was uploaded again, though a fork might have dropped it.
- **Cause:** the command read `doubted` and not `undecided`. That was a regression.
- **Fix:** it waits for the peer's epoch, as the folders do.
- **Test:** `test_a_send_to_all_does_not_resend_before_a_restored_gateway_has_heard_its_peer`.

# A repeated `send` failed at once after its gateway's restart

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** with the peer down, `send` of a file that had its receipt exited with 1 and `503 catching_up`, whatever `--wait` said.
- **Cause:** only the upload waited out a passing refusal. The request for the receipt did not.
- **Fix:** both do. The upload's own receipt is not printed, since a gateway that has not caught up cannot say whether a fork puts it in doubt.
- **Test:** `test_a_repeat_waits_for_a_gateway_that_is_catching_up` in `tests/api/sending_test.py`.
- **It caused another:** a tester showed that `send` then printed the old receipt of a batch that a fork put in doubt during the wait. It now asks about forks
  again before it prints. `test_a_batch_whose_fork_shows_only_while_send_waits_is_not_called_stored` shows it.
- **Cost:** one more request for up to 32 receipts.

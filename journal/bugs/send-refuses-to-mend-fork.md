# `send` refused the batch whose bytes would end a fork

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** the sender's copy of a batch with a receipt was damaged, and the receiver lost its disk. A `PUT` of that batch ended the fork, but `send` said that it was in doubt.
- **Cause:** `send` refused every batch in doubt, so as not to print a receipt for one that the peer has lost.
- **Fix:** it first uploads those that the gateway cannot resend, and refuses only if they are still in doubt. With `--id` it takes the batch's file name from the fork's
  list, since a tester found that a daily file's bytes were refused without it.
- **Test:** `test_a_batch_whose_bytes_both_banks_lost_can_be_sent_again_during_its_fork` in `tests/api/sending_test.py`.
- **Cost:** if the fork has another cause too, the refusal takes 10 s.

# A dead last member made `send` give up at once

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** with `--gateway A,B,DEAD`, `send` failed with "Connection refused" while A and B said to wait.
- **Cause:** each member's outcome replaced the one before.
- **Fix:** no answer does not replace an answer.
- **Test:** `test_a_repeat_waits_for_a_gateway_that_is_catching_up_though_the_last_member_is_dead` in `tests/api/sending_test.py`.
- **Cost:** none.

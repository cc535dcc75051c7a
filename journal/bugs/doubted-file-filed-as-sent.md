# A batch in doubt was called stored

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** during a fork the folders filed it as sent, and `send` printed "stored" and exited with 0.
- **Cause:** the gateway serves a receipt that it has, fork or no fork.
- **Fix:** that stays: the receipt is genuine, and is the bank's evidence. In 0.3.0 the folders look a file up first, and so meet the fork. `send` now
  asks for the fork, and refuses a file that it lists. A file that was filed before the fork stays in `sent`, as the manual now says.
- **Test:** `test_a_batch_in_doubt_is_not_called_stored` in `tests/api/sending_test.py`, and
  `DispatcherTest.ABatchThatIsDroppedAfterAForkIsNotSentAgain`.
- **Cost:** one more request for each `send`.

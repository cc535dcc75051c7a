# `receive --all --wait` said "nothing new" though a new channel had a batch

- **Found by:** an independent tester (a model), on earlier fixes.
- **Showed:** a map added the bank's first named channel during a wait of 20 s. A batch in it had its receipt for 19 s when the command denied it and exited with 0.
- **Cause:** the command polls only the unnamed channel until a list of peers has a named one, and it lists them every 30 s. It asked about all channels before it ended, but ignored the batches in the answer.
- **Fix:** if that answer has any, it goes on and receives them.
- **Test:** `test_receiving_from_all_takes_in_a_first_channel_that_begins_meanwhile`.
- **Cost:** none. Such a batch still comes only at the next list or the end of the wait.

# Names pile up in memory behind slow syncs

- **Found by:** an independent tester (a model), on limits and load.
- **How it showed:** With syncs of 20 ms, a gateway that took small batches grew by 1.2 GB in 33 s. So did a receiver.
- **Cause:** The archiver wrote one slice, of at most 1 MiB or 4,096 names, in each commit. Any number of batches could be accepted in the same commit.
- **Fix:** A commit takes a round of slices, from several books if need be, and rounds grow with the backlog. Past a bound by weight, the channels that have more than an even share wait for the round: an upload before it gets its number, and a stream between two runs. Waiting alone would have held a flood to one slice in each commit, and a hub to one small book in each. A receiver also reads no further while a weight of 16,384 waits for its signature to be checked. Without that it still took 919 MiB for 100,000 names with the same properties, which a stream sends once.
- **Cost:** None until the names pass their allowance by a quarter of the slack, but for a look at every book each 50 ms or 1,024 batches.
- **What is left:** Names that cannot be archived hold nobody back. They are the pending ones of a stoppable channel, which has at most 100,000, and those behind a batch whose bytes are being fetched back.
- **Test:** `test_names_do_not_pile_up_in_memory_behind_slow_syncs`, `test_a_backlog_of_names_does_not_pile_up_at_a_receiver_with_slow_syncs` and `ArchiveRounds.HoldBackAFloodOfHeavyNamesButNoOtherChannelAndLoseNone`.

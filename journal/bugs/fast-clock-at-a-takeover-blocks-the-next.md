# A fast clock at one takeover blocks the next (open)

- **Found by:** an independent tester (a model), on takeovers.
- **How it showed:** Member 3, whose clock was an hour fast, took over and was then lost. Members 1 and 2 returned and took over. The command succeeded, but every batch got `503 catching_up`, and running it again did not help. With a right clock at member 3, batches were delivered.
- **Cause, from reading the code:** `next_era` takes the era from the clock and from what the members know. The peer names the later era that it has heard, but the members keep only the fact that they are fenced, so they never go above it.
- **Fix:** None was tried.
- **Test:** `test_a_fast_clock_at_one_takeover_does_not_block_the_next`, expected to fail. It passes if that clock is right.

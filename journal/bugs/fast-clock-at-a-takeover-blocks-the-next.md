# A fast clock at one takeover blocked the next

- **Found by:** an independent tester (a model), on takeovers.
- **How it showed:** Member 3, whose clock was an hour fast, took over and was then lost. Members 1 and 2 returned and took over. The command succeeded, but every batch got `503 catching_up`, and running it again did not help. With a right clock at member 3, batches were delivered.
- **Cause:** `next_era` took the era from one member's clock and from what the members knew. They kept only the fact that a peer refused them, and not the era that it had heard of, so they never went above it.
- **Fix:** Heartbeats carry the time of day, and a takeover goes by the median of the clocks that its member has heard, those of lost members included. That does not help a member that has heard under two others since it started. So a peer's refusal also names its era, and a takeover by refused members outranks that.
- **Not chosen:** Outranking the peer's era with no second command. The members cannot tell a fast clock from a takeover that really was later, and two sides would oust each other for ever.
- **Test:** `test_a_fast_clock_at_one_takeover_does_not_block_the_next` and `test_a_takeover_that_is_repeated_outranks_the_one_that_a_peer_names`.
- **Cost:** Nine bytes in each heartbeat. A peer of 0.7.0 or earlier names its era only when it sends to the bank. A peer that names a false era can raise the number of a takeover that the staff order, though not so far that none can follow.

**Still open,** and caused by this fix, as a second tester (a model) showed. A takeover goes by the median of the members' last clocks, so two lost members that were fast outvote a survivor that is right. The next takeover must then be repeated. The old bug took only one wrong clock, so the fix stays.

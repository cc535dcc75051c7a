# The route check began again as it ended, so a batch got no answer

- **Found by.** An independent tester (a model), on the latest fixes to refusals. It came with [the longer check](accepted-without-a-check.md), and was never released.
- **How it showed.** In a congested gateway, a `PUT` to a peer with two starved relays had no answer in 60 s.
- **Cause.** A check could last 6 s, but let its session off for only 3 s from its start. The next began before any batch had got through.
- **Fix.** The 3 s count from its end, or from its limit if the gateway was paused past that. They also count from the end of a wait for tests, or the two waits could take turns for ever.
- **Test.** `ManyPeers.ACheckThatGivesUpInCongestionLetsItsBatchThrough`.
- **Cost.** None. A batch can still wait 6 s for the check and then 6 s for tests. The first case now waits 8 s.
- **Wrong guess.** That 6 s bounds both waits together. To cut the second short would accept batches just as tests are about to refuse them.

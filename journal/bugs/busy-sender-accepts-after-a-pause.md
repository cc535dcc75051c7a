# A sender with a backlog accepted batches for a broken cut after one pause

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** A gateway with 30 MB on its way was paused for 7 s, and two of three routes died meanwhile. When it resumed, over 40 batches got `202` at once, and were held.
- **Cause.** A session with traffic skipped the check of its routes, since the traffic would show a failure. Traffic from before a pause shows nothing.
- **Fix.** Such a session looks at the time twice a second, and begins the check after a gap of 2 s. It must have run for 0.5 s since the last gap, so a starved gateway is not held at every turn.
- **Test.** `HardTimes.NoBatchIsAcceptedAcrossACutThatBrokeWhileASenderWithABacklogWasPaused`, and `StarvedSender.GetsItsBacklogAcross` as a guard. The tester's script gives only `422`.
- **Cost.** After such a pause, the backlog waits for a round trip. A timer for each session that has traffic.

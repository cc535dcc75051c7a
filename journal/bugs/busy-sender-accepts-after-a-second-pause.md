# A sender with a backlog accepts batches for a broken cut after a second pause

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** A gateway with 30 MB on its way was paused for 3 s, ran for 0.1 to 0.45 s, and was paused for 7 s, in which two of three routes died. When it resumed, 22 to 26 batches got `202` at once. After a run of 0.7 s, none did. 0.3.2 does it after one pause too.
- **Cause.** [The check after a pause](busy-sender-accepts-after-a-pause.md) is skipped if the gateway ran for under 0.5 s since the last one, so that a starved gateway still sends. The check is never made up, and the skip lets new batches in too.
- **Fix.** None was tried. The skip could spare only the backlog, and make new batches wait, as they do after a handshake.
- **Test.** `HardTimes.NoBatchIsAcceptedAcrossACutThatBrokeInTheSecondOfTwoPausesOfABusySender` is expected to fail with a run of 0.3 s. Its control, with 0.7 s, passes.
- **Closed since,** by [the next fix](second-pause-accepts-for-a-broken-cut.md). That test now passes.

# A link that was cut one way counted as starved

- **Found by.** An independent tester (a model), on the latest fixes to refusals. It came with [the fix for starved relays](starved-relays-refuse-batches.md), and was never released.
- **How it showed.** With one link cut in one direction and the other route dead, `422` gave way to `202` from 5 s to 22 s.
- **Cause.** The far end's keepalive still crossed, and reported an acknowledgement that it had had before the cut. That was taken for the end of a stall, and no steady run could follow.
- **Fix.** Only the answer to a ping ends a stall. Other news leaves the stall on record until one comes, since a starved neighbour may acknowledge data first.
- **Test.** `Connection.TakesNoLateReportOfOldBytesForTheEndOfAStall`.
- **Cost.** None known.

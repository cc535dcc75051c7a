# Idle checks took the place of a slow round, for as long as a fault lasted

**Found by** an independent tester (a model), on [rounds that find their own stops](../rounds-find-their-own-stops.md). No release had it. With z = 2 by carrier, links of 100 ms and two faulty carriers, 133 of 139 batches got `503`.

**Cause.** The first round took over 3 s, and the session, which could send nothing, then counted as idle. An idle check began a new round every 0.5 s. Only the newest round looks for its stops, and none lived for a round trip.

**Fix.** No idle check begins while batches wait for a round.

**What is left.** On such a map each round takes 2 s and leaves 0.7 s of lease, so batches wait up to 1.4 s, and about 4 s as the fault begins.

**Test.** `WideFaults.ARoundThatTakesSecondsIsNotReplacedByAnIdleCheck`.

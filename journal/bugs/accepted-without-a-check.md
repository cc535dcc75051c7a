# A batch was accepted for a broken cut, with no check of its routes

- **Found by.** The developer (a model), in the manual's own list of limits, and by reading the check.
- **How it showed.** Long after more than z relays had failed, a batch got `202` if its gateway was congested, had just made a handshake, or had just been paused.
  In the first two cases it was also sent. With routes that share a carrier in each pair, an idle session stayed `protected` after a failure, and each first batch waited 0.7 s.
- **Cause.** Each was an exception to the check. A congested gateway skipped it, to spare the queues. A handshake counted as one, though it shows a single route. After a pause
  the refusal was withdrawn until tests bore it out, and nothing waited for them. And the check traced only routes that share no carrier, of which there were too few ever to pass.
- **Fix.** The check always runs. It waits 4.5 s longer in congestion, and for any time in which no trace could leave. After a handshake it holds only new batches. After a pause those wait
  for the tests. Where too few routes share no carrier, it traces all those of the plan.
- **Test.** `ManyPeers.ACongestedGatewayAcceptsNoFirstBatchForACutThatBrokeThreeSecondsAgo`, `ManyPeers.ACongestedGatewaySendsNoFirstBatchAcrossABrokenCut`, `HardTimes.NoBatchIsAcceptedAcrossAnOldCutJustAfterTheSenderStartsOrResumes` and
  `Feasibility.AnIdleSessionChecksEveryRouteIfEachTwoShareACarrier`.
- **Cost.** z+1 traces for each such first batch, and a round trip before its answer. If a relay on those routes has gone silent unseen, it is up to 0.7 s and two round trips, also after a group's failover.
- **Wrong guess.** To look at congestion only when the check begins. Its own late answers often start the congestion, and 2 of 10 sessions then gave up too soon.

# On slow links a live bank showed as `peer_down`

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** At 128 kbit/s the state flapped. In the unreleased 0.3.0 the uplinks were also closed as silent, and batches
  were held for many seconds with no fault.
- **Cause.** A generation was at least 64 KiB, so one frame filled a link for seconds, and polls and traces waited behind it. Below
  64 kbit/s there were four more. A poll's timeout allowed for latency alone. A link took 128 KiB ahead of the fair queues, which is half
  a minute at 32 kbit/s. Its answer was overdue before a full datagram could cross. And a quiet uplink was traced five times a second.
- **Fix.** Where 64 KiB would take over 200 ms, a generation is cut to that time, down to 4 KiB. Each of the other four now follows the link's rate.
- **Test.** `SlowLinksAreNoFailure`, `NorAreLinksOfThirtyTwoKilobits` and `OnLinksOfSixteenKilobitsThePeerIsUpAndNothingIsRefused` in
  `tests/protocol/feasibility_test.cc`.
- **Cost.** Plans that carry under 2.6 Mbit/s pay more for headers and acknowledgements. That was not measured. A failure on a slow link is found later.
- **Still open.** Under 32 kbit/s a busy session is `degraded` at times, and at 10 also `peer_down` or `infeasible`:
  `LinksOfTenKilobitsAreNoFailure` is expected to fail. A trace there can take longer than the 10 s that a hop may wait. Generations of 2 KiB
  halved the changes of state at 10 and 16 kbit/s, but still refused, and added some at 24.

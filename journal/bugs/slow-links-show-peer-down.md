# On slow links a live bank showed as `peer_down`

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** At 128 kbit/s the state flapped. In the unreleased 0.3.0 the uplinks were also closed as silent, and batches
  were held for many seconds with no fault.
- **Cause.** A generation was at least 64 KiB, so one frame filled a link for seconds, and polls and traces waited behind it. Below
  64 kbit/s there were four more. A poll's timeout allowed for latency alone. A link took 128 KiB ahead of the fair queues, which is half
  a minute at 32 kbit/s. Its answer was overdue before a full datagram could cross. And a quiet uplink was traced five times a second.
- **Fix.** Where 64 KiB would take over 200 ms, a generation is cut to that time, down to 4 KiB. Each of the other four now follows the link's rate.
- **Test.** `SlowLinksAreNoFailure`, `LinksOfThirtyTwoKilobitsAreNoFailure` and `LinksOfTenKilobitsAreNoFailure` in
  `tests/protocol/feasibility_test.cc`.
- **Cost.** Plans that carry under 2.6 Mbit/s pay more for headers and acknowledgements. That was not measured. A failure on a slow link is found later.

## Under 32 kbit/s

After that fix a busy session was still `degraded` at times under 32 kbit/s, and at 10 also `peer_down` or `infeasible`.

- **Cause.** The pacer allowed a burst of one full datagram, which is 1.2 s at 10 kbit/s, and never held back acknowledgements or pings. They followed it
  into the path's queue, which dropped them. Lost answers made links silent, and the repairs and tests that followed made that worse.
- **Fix.** Nothing leaves while what went before needs over 50 ms more at the map's rate. The state then never changed from 10 to 32 kbit/s, on
  routes of two and four links, with and without 1% loss.
- **Cost.** On a slow link an acknowledgement waits in the node and not on the path. That begins under about 0.5 Mbit/s.
- **Wrong guesses.** That traces took longer than the 10 s that a hop may wait: they did, but only behind repairs. Smaller generations and more patience
  with silence each helped a little, and moved the trouble to other rates.

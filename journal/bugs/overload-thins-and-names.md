# Open: overload can raise the bill

- **Found by.** The project's own lab runs.
- **How it showed.** A congested gateway sends only stripes, at 1.9 times the optimum on `ocean` with z = 2. The same runs showed
  [a stalled gateway's loss](stalled-gateway-loses-symbols.md) and [starved relays being named](starved-relays-named.md), which are fixed.
- **Cause.** Mixers miss their deadlines in a congested mesh, and each top-up is billed.
- **Fix.** None. No batch is lost.
- **Test.** `HardTimes.ACongestedGatewayStaysNearTheOptimum`, expected to fail.
- **What was tried.** [Admission](../admission.md) and [thin generations](../thin-generations.md) tell of earlier attempts.
  A congested gateway that goes on recoding, with the most patience, passes the test of the bill. With London on 0.4 and 0.2 of a core
  (`overload_bench examples/close --crowd london`, one run each) it carried about as much, but the longest stall at 0.4 rose from 6.9 to 11.4 s.
  Its mixers would also wait up to nine times as long for a silent relay, past the time at which the sender resends. It was not kept.
  A second try had a patience of 24, which stays under that time. Over eight seeds it billed 1.01 to 1.16 at up to 200 ms of jitter, in place of 1.62 to 1.81, but
  1.22 to 1.51 at the test's 400 ms. So the first try had passed by luck: with the most patience, seven of those eight seeds fail. And with London on 0.4 of a core, three
  seeds stalled for 17 to 18 s in place of 5 to 9. A gateway cannot tell slow paths, where recoding pays, from starved relays, where its extra frames feed the queues.

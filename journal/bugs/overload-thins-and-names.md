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

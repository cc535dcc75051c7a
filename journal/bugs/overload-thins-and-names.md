# Overload could raise the bill

- **Found by.** The project's own lab runs.
- **How it showed.** A congested gateway sends only stripes, at 1.9 times the optimum on `ocean` with z = 2. The same runs showed
  [a stalled gateway's loss](stalled-gateway-loses-symbols.md) and [starved relays being named](starved-relays-named.md), which are fixed.
- **Cause.** Mixers miss their deadlines in a congested mesh, and each top-up is billed.
- **Fix.** Only sessions whose stripes cost over a tenth more go on recoding. Where it is over a quarter, mixers wait four times the usual lateness longer, while the sender expects the generation no later.
  With jitter of 60, 100, 200, 300, 390, 400, 410 and 600 ms, one run each billed 1.07, 1.04, 1.00, 1.00, 1.09, 1.07, 1.16 and 1.15. What is left is stripes while late links have the session `degraded`.
- **Test.** `HardTimes.ACongestedGatewayStaysNearTheOptimum`. It now lets what is in flight arrive before each reading. At a round trip of 2 s that was up to half of the bytes, billed and not yet delivered.
- **What was tried.** [Admission](../admission.md) and [thin generations](../thin-generations.md) tell of earlier attempts.
  A congested gateway that goes on recoding, with the most patience, passes the test of the bill. With London on 0.4 and 0.2 of a core
  (`overload_bench examples/close --crowd london`, one run each) it carried about as much, but the longest stall at 0.4 rose from 6.9 to 11.4 s.
  Its mixers would also wait up to nine times as long for a silent relay, past the time at which the sender resends. It was not kept.
  A second try had a patience of 24, which stays under that time. Over eight seeds it billed 1.01 to 1.16 at up to 200 ms of jitter, in place of 1.62 to 1.81, but
  1.22 to 1.51 at the test's 400 ms. So the first try had passed by luck: with the most patience, seven of those eight seeds fail. And with London on 0.4 of a core, three
  seeds stalled for 17 to 18 s in place of 5 to 9. A gateway cannot tell slow paths, where recoding pays, from starved relays, where its extra frames feed the queues.
  On the way to the fix: with the usual lateness taken once, early mixers still missed their deadlines, and 400 ms billed 1.41 with no promise reaching the receiver.
  Expecting the generation later by its patience passed, but hid the lateness from flow control. Heeding only a congested mesh left 60 and 100 ms at 1.47 and 1.64, on the guard's stripes.
  At first every recoding session was patient (1eeeb50). But a silent relay then holds each generation for all of that time, which is a poor trade where stripes cost little more.

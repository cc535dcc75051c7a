# With no fault, a standby session resent and paid the full surplus for 10 s

- **Found by.** An independent tester (a model), on sessions.
- **How it showed.** Three batches of 20 MB on routes of three 40 ms links of 25 Mbit/s billed 1.33 to 1.36 of the optimum. At 100 Mbit/s and 0.1% loss it was 1.28 to 1.30.
- **Cause.** A standby session gave up its route after one round trip and 200 ms of silence. Until a generation has landed, that round trip is a small message's.
  Each relay takes in a whole generation before it passes it on, which takes far longer.
- **Fix.** The silence must also outlast the plan's own worst case for the first generation in flight, as on a full plan. The two cases now bill 1.04 and 1.03.
- **Test.** `HardTimes.AStandbySessionKeepsToALongSlowRouteThatHasNoFault`.
- **Cost.** A route that does fail silently is left later by as much as that worst case exceeds the round trip. With a relay that drops on those 40 ms links, the longest stall went from 830 to 900 ms at 25 Mbit/s,
  and from 680 to 780 ms at 1 Gbit/s, in one run each.

# Partly open: a thin generation in the hostile close at 6 Gbit/s

- **Found by:** The lab, on one seed of five at `0456552`, on a quiet machine.
- **How it showed:** A last hop to the busiest bank carried none of its 5 symbols, in a run with a p99 of 8 s.
- **Cause:** There are two candidates, and which one that run met is not proven. The judge counted only attacks within 2 s of a launch, though symbols can wait in a relay
  for longer and be seized then. And a relay that alone carries less than is reserved on it overflows the queue before it, [as was known](../slowest-route.md#the-pause).
- **Fix:** Of the judge alone. A bad relay now reports the symbols that it seized, and only those that then did not arrive are excused. The window is as it was.
- **Test:** `ReportTest.ALaterAttackExcusesOnlyTheSymbolsThatItSeized`. `SlowestRoute.LosesNoSymbolsThoughItAloneIsUnderTheReserve` is expected to fail.
- **What is left:** Slowing down for one slow route would let one bad relay hold a session under its reserve. The longest stall in those five runs was 4 to 7 s,
  where 0.2.0 has about 1 s, and its cause is not known.

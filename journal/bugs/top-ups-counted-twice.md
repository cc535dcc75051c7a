# The ledger counted late symbols twice

- **Found by.** Asking why `operations_ledger` had to run alone, and pausing its relays at random.
- **How it showed.** With pauses of up to 150 ms, 400 ms and 1 s, a link's ledger was 2%, 8% and 8% over its meter. An overcharge of that much would pass `bill`.
- **Cause.** A mix that leaves without an input can have fewer symbols than planned. The gateway counted the plan, and then the whole top-up that made up the rest.
- **Fix.** A relay reports only the part of a top-up that exceeds the plan.
- **Test.** `Metering.CountsNoSymbolBothAsPlannedAndAsATopUp`. The fixture had looked only for counts that were too low, and now looks both ways.
  `operations_ledger` runs beside other tests again. It passed 20 runs of 20 with pauses of up to 1.5 s, and 2 of 4 with pauses of up to 2 s.
  One of those resent, and so saved less. In the other an uplink carried 3% more than was counted, probably as repairs, which the ledger leaves out.
- **Cost.** None. A relay of an earlier release still reports the whole top-up.

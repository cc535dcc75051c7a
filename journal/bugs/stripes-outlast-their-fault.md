# A session paid for a fault long after it had ended

- **Found by:** An independent tester (a model), on delivery and bills.
- **How it showed:** With three cables, one cable's relay promised top-ups for 30 s, or restarted ten times. From 5 s after that ended, the lab's bills were 1.35 and 1.19 of the optimum. Both are now 1.03.
- **Cause:** Each memory of a fault was a back-off: up to a minute of probation, and ten for a link that brought top-ups. Their surcharges kept the session on stripes, where nothing could show that top-ups had ended.
- **Fix:** Probation lasts 4 s at most for a link that was only out or slow. Top-ups stop counting after 4 s and 16 generations with no promise, and count again at the next one.
- **Test:** `EndedFault.TopUpsAreSoonForgotten` and `EndedFault.SoAreManyRestarts`. It also cured `SteadyBill.IsNearTheOptimumForAShortBacklog`, from 1.25 to 1.05.
- **Wrong guess:** That the first case needed only the rule for top-ups. The relay's false marks had put its link on probation for slowness too.
- **Cost:** A relay that goes on promising costs a round trip's top-ups each 4 s. The hostile close at 1.5 Gbit/s on virtual time bills 0.1 to 0.2% more, in 5% more frames, with the same p99 (two seeds).
- **What is left:** A link that spoilt symbols, or was too narrow for its reserved rate, still has up to a minute of probation, and can raise the bill for as long. An early return to a narrow link may shed surplus.
  That was not tried. `SteadyBill.IsNearTheOptimumWhileABacklogDrains` has a longer backlog on a narrower link, and is expected to fail.

# A session paid for a fault long after it had ended (partly open)

- **Found by:** An independent tester (a model), on delivery and bills.
- **How it showed:** With three cables, one cable's relay promised top-ups for 30 s, or restarted ten times. From 5 s after that ended, the lab's bills were 1.35 and 1.19 of the optimum. Both are now 1.03.
- **Cause:** Each memory of a fault was a back-off: up to a minute of probation, and ten for a link that brought top-ups. Their surcharges kept the session on stripes, where nothing could show that top-ups had ended.
- **Fix:** Probation lasts 4 s at most for a link that was only out or slow. Top-ups stop counting after 4 s and 16 generations with no promise, and count again at the next one.
- **Test:** `EndedFault.TopUpsAreSoonForgotten` and `EndedFault.ManyRestartsAreSoonForgotten`. It also cured `SteadyBill.IsNearTheOptimumForAShortBacklog`, from 1.25 to 1.05.
- **Wrong guess:** That the first case needed only the rule for top-ups. The relay's false marks had put its link on probation for slowness too.
- **Cost:** A relay that goes on promising costs a round trip's top-ups each 4 s. The hostile close at 1.5 Gbit/s on virtual time bills 0.1 to 0.2% more, in 5% more frames, with the same p99 (two seeds).

## A link that had spoilt symbols

It kept its whole surcharge for up to a minute, and the bill was 1.31. Its probation is still as long, since naming relies on that. But after 4 s it costs only 0.01, and its relay 0.02, so sessions avoid it only where that is nearly free.
`EndedFault.SpoiltSymbolsAreSoonForgotten` shows it. The cost is that a relay which passes its probes and spoils traffic is back in a plan after 4 s, as one failure within z.

## Still open: narrow links

A session leaves a link that is too narrow, or that others' backlogs fill, for up to a minute. `SteadyBill.IsNearTheOptimumWhileABacklogDrains` and `SteadyBill.IsNearTheOptimumSoonAfterALinkHasWidened` are expected to fail.
Three fixes were tried on the first, which sends 120 MB and bills 1.29.

| Try | Bill | Why it was not kept |
|---|---|---|
| Only the mild surcharge for a link that merely queues | 1.29 | Behind a relay that delays, a refusal came after 13.1 s |
| That, and no overdraft is large until it is twice the landings that a receiver may leave untold | 0.91 | Under 1, because much of the narrow route's surplus had yet to leave its queue |
| 4 s of probation for a narrow link | 1.10 | 18 MB were left in that queue, which sheds surplus at 64 MiB |

Traces time out behind the queue, so the link is often closed for a moment. Each time, the window writes off what waits there, and sends as much again. Only leaving the link stops that.
So the window must first keep count through a silence that is withdrawn. At a twentieth of the map's rate the session never leaves, and 44 MB queue as it is.

A link that has failed for long is also retested only every 8 s, so it may stay closed for that long after it has healed.

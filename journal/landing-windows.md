# Landing windows on full links

## The problem

The simulator had two banks on idle links, so it passed while the real close shed frames. Its [overload series](../docs/contributors/testing.md#overload) was written
apart from the landing window, and first run on the old flow control, where 342 of 2,000 seeds failed.

| First checker to fail | `carriage` | `reserve` | `stall` | `throughput` | `memory` | `blame` |
|---|---|---|---|---|---|---|
| Seeds | 184 | 51 | 49 | 31 | 20 | 7 |

Judging from the frames, and not from the count of shed ones, found two drops that no one had named. A stripe that was 30 s late passed for a replay, and a
probe's plan was forgotten while its symbols queued. Both outlived the end of shedding by age: 35 of 500 seeds still failed `carriage`.

## What was tried

The first window counted bytes alone, by the map's bottleneck and never under 512 KiB. For a session that really gets 1 Mbit/s that is 4 s of queue. It stands on the slowest route,
where the surplus hides it, and becomes a stall when another route fails. The switches are in 91df2b9. Compare only within a row, since other work landed between them.

| Change | Seeds | Stalls over 2 s | Resends | Kept |
|---|---|---|---|---|
| The window also shuts when landings are overdue | 300 | 26 to 24 | 3,987 to 3,170 | Yes |
| The same, with no hedging at all | 300 | 19 to 14 | 723 to 487 | |
| No hedge within 1 s of a mark | 500 | 25 to 17 | 2,591 to 1,012 | Yes |
| But hedges that a failure explains still go | 400 | 12 to 13 | 840 to 1,405 | No |
| A write-off lapses when the plan's links work again | 500 | 19 to 17 | 1,319 to 1,012 | No: `reserve` failed 13 seeds, against 9 |
| Marks do not slow the pace | | | | No: a small gain, on virtual time only |

I expected the overdue window to cure most stalls, and it is the least of these gains. Needless hedges mattered more: on a full link a generation is always partly there.
At first any overdue bytes shut the window, so a dropper's old losses held the next burst to its floor, 1.2 s against 0.35. It now takes a slow landing too.

- **A floor for every plan.** A repair with no room had none, so marks took it to 1/256 of its bottleneck, where one generation's slot is many seconds. It now gets what its shares carry, and at least a quarter of its reserve.
- **The overdraft's pause.** Any lateness over 100 ms stopped the overdraft for 800 ms, and wholly reserved links are often that late. So one slow relay held a session under its reserve, in 8 of about 1,550 seeds. A pause
  in proportion to the lateness cured six, and pausing only a large overdraft the other two.
- **A fresh start's pace.** Each change of state or plan put the pace back to full, so a liar that came and went kept honest links overfull. Keeping the pace while marks come took
  the `liars` seeds with a stall over 1 s from 31 of 400 to 21, those over 2 s from 3 to 1, and resends from 288 to 177. But a session that left a marking liar then stayed slow, and a test failed.
  So a lost plan still restores the pace if the next has room, which gives 28, 1 and 200. The gain in stalls is within chance.
- **Long routes.** The window covered the acknowledgements' round trip, and not the plan's slowest route. With one route of 800 ms, at 160 Mbit/s on virtual time, covering that took the p99 from 1,326 to 21 ms.

| `tight`, seed 11, one run each on a busy machine | Thin | p99, s | Stall, s |
|---|---|---|---|
| Real, with the overdue window and no hedges under marks | 0 | 24.9 | 9.4 |
| Real, with the floor, the throttle and cheaper plans too | 0 | 21.5 | 2.5 |
| Real, and marks do not slow the pace. Its gateways were starved for over a second, so this shows little | 0 | 45.2 | 11.2 |
| Virtual time, with the floor and the throttle | | 12.5 | 2.0 |
| The same, and marks are ignored | | 11.3 | 1.8 |

## Faults in the simulator

Each of these failed seeds that were sound, and was corrected after it had.

- A sender was taken to owe frames on a link that had been down when it made them.
- The heap was weighed before idle plans had expired. That was six of the 20 `memory` failures above.
- A slow processor read 256 KB from a link in one turn, which at these rates took a quarter of a second.
- A link was taken to carry its whole rate while its process did not run.
- A queue that still drained after 200 s passed for a drop. Links now widen after a minute of calm.

Two checks were narrowed to what the product does, and hide real limits. The real link cannot go under 256 kbit/s, and loses its connection on a narrower path.
And a queue is held to a few seconds only on a link that carries its reserve.

## What still fails

Of the same 2,000 seeds, 78 still failed before the change to a fresh start's pace: 70 `stall`, 6 `blame` and 2 `throughput`. So stalls are more common than before, when old frames were shed.
All but three had churn, slow processors or narrow links. A sweep of 8,000 more, without those three checkers, failed 14: nine `reserve`, one that shed, and four that took a late generation for a replay.
Of those four, three showed that generations leave out of order, which is fixed. The checker was wrong in the other, since the link had been down.

The stalls that I traced have three causes.

- A session keeps its reserve on a route that carries less, since a liar looks the same, and goes on sending that route's stripes. They queue for as long as that lasts, and when another route fails they are needed:
  `SlowestRoute.HoldsUpNoStreamOnceAnotherRouteFails` stalled for 16 s, and for about 30 s after later changes to resends.
  That outlasted the test, which measured only stalls that ended, so for a while it passed for a cure. A stall also follows from the backlog of a relay that has paused, which a wholly reserved link never works off (seed 100021504). After 64 MiB the queue also sheds (seed 100107071). Sending no stripes on a written-off route would bound both.
  It was not built, since it sends less than the certified plan.
- A failure writes off a whole plan, and so also what waits on its slow, honest routes. Landings for each last link would keep those. That was not built.
- An idle session's route check holds its first batch while its traces time out behind busy nodes.

A session on a very narrow link also flaps between `protected` and `degraded` about once a second (seed 100000071).

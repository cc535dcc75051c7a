# Resending on evidence, and not on a timer

All figures are from virtual time: the hostile close at 1.5 Gbit/s for 12 s, in `waits_bench`. A *crowded* run puts all 640 nodes on one virtual machine of 6 or 7 cores, which reproduces the cliff of the real close.
A temporary log of each sending, acknowledgement and loss gave the causes.

## Where a slow batch's time goes

With processors to spare, 122 of 6,376 batches took over 450 ms.

| Batches | Cause | The least possible |
|---|---|---|
| 63 | A loss. Across an ocean a round trip is 240 ms, but a generation is not *expected* for 740, which allows for two repairs on the long link. Then come 50 ms and the resend: 1,030 in all. The gateway often knew of the failures after 60 to 400 ms | Two round trips, 480 ms |
| 29 | An idle far session first renews its lease. Half were in the trace's first 2 s | The same, unless small banks check more sessions ahead |
| 26 | A mixer beyond the ocean waits out its deadline for one bad relay | One round trip, at the price of top-ups |
| 4 | Others | |

So a far session that loses a generation cannot meet 450 ms at all. The p99 can only if under 1% of batches are such.

When crowded, the worst stalls were 8 to 11 s, and status said `window` or `gateway`. That was a symptom. Each session stood behind a true loss whose timer, [four times the stragglers' lateness](stragglers-on-credit.md), had reached 7 to 10 s.
In two of the three that I read, the lag was long over, and polls were answered in a round trip.

## What was kept

| Rule | Its own gain |
|---|---|
| A generation whose plan is *severed* by closed links goes again without its timer, if that is cheap | On one recorded attack the p99 went from 545 to 496 ms, and the bill from 0.4790 to 0.4808. The longest stall stayed at 1.35 s |

That was measured on a form that also had the chase below. With processors to spare the chase has no long timer to cut short. That form also resent large fill-ins so, and resent while the session had no whole plan.

## The chase, which was taken out

An empty generation followed an overdue one on its plan. If it landed first, the first was lost, whatever the timer said. The commit before its removal has the code and its test.
Crowded, losses that waited over 5 s were 23 of 1,030 in six runs without it, and 6 of 1,640 in seven with it. But one run had 18 of the 23, and the p99 showed no gain: 1.6 to 8.7 s without, and 2.7 to 5.1 with.
A landing does not prove a loss at a starved receiver, which may have the symbols and not yet have decoded them. It needs the receiver to say that it has nothing left to decode. That is the next thing to try, since **those timers are still the largest part of the cliff**.

## What failed

| Option | Result |
|---|---|
| No timer for a generation that any later one has overtaken | Crowded: twice the resends, and bills of 0.505 to 0.515 against about 0.490. A later generation decodes from its quick stripes while the earlier one's is still queued |
| That, with fill-ins after 300 or 600 ms and a cap on the stragglers' wait | The same p99, and bills of 0.488 to 0.511 |
| The receiver says after 80 ms what it lacks | The p99 went from 501 to 489 ms, and the bill rose by 0.003, since mixers still held much of what it lacked |
| And that draws an audit | 505 ms |
| Large generations go again whole on a severed plan | A burst that starved every relay billed 1.34 to 1.45 of the optimum. So did small ones, until their arrival stopped counting against the generations before them |
| Landings count during a lag too | A starved bank's last receipt came at 62 to 95 s, against 55 to 75. Heeding none during a lag gave 61 to 69, and later failed its test again |
| Chasing during a lag | It adds to the queue. It also flipped `Standing.ACutIsRefusedInTimeJustAfterEveryLinkHasAnsweredLate`, which turns on chance: started at 20 other moments, it fails 5 times without the chase and 7 with it |

## What stands in the way

- Control frames feed an overload. On 3 cores they are 35,000 a second, which is all that the machine can carry, and sessions then wait 10 s for a lease.
- When both routes of an acknowledgement are attacked, the poll waits for the expected time. An earlier one would also fire for each far recoded generation that loses a packet.
- Virtual time charges nothing for searches. On real processes most of a starved gateway's time goes to assessing cuts and seeking excuses.

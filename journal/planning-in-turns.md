# A gateway's planning, in turns

**The problem.** With 6,000 relays and 199 sessions, and no uplink answering, `bench/planner/gateway_pauses.py` found pauses of 2 s, and of 3 s at a new map. Where z
counts carriers, a start took 7 s and a new map 21 s. Idle reviews were already cut into turns. The rest was everything else that finds routes: handshakes, wakes, polls, tests, and the
status page, which searched once for each closed link of each session.

| Option | Why not |
|---|---|
| Plan on another thread | Each search needs a snapshot of the failures, and its answer may be stale when it comes. On an ordinary map a search takes 60 µs, less than the hand-over |
| Turns by the clock | The simulator's clock stands still, so it would never take the same turns |
| **Turns by the planner's counted steps** | One search is never cut short, so the longest search is the longest pause |

Steps were first paid off by the time spent outside planning. That failed: time for which the process was descheduled, or did other searches, counted as rest, and the loop
never looked at its input. Only a timer pays them off now, and one that fires late rests again.

A new map must apply at once, since it may revoke a key. So a session keeps those of its plans that the map leaves whole, at their old prices, until its turn. Building each a
new book from its old stripes took 100 ms for all 199, in certifying and pricing. One whose plans are all broken starts again, with a new handshake. On a map of a
thousand relays neither happens, since there is time to plan them all.

By carrier, most of a search went on a better price for stripes that only stand in. A gateway's graphs now stop that soon after the first answer. They still try as hard to find one,
since giving up sooner could refuse a session wrongly. So a session that is barely feasible by carrier, on a map of this size, can still take one long turn.
A greedy search for each lane, at up to a quarter more, made no difference to the longest turns, and was not kept.

## Where it ends

The longest pause in the loop's own processor time, as the median and worst of six runs on a busy machine:

| z counts | Before, one run | While it plans | On taking a new map |
|---|---|---|---|
| Relays | 2,094 ms, and 3,361 at a new map | 73 (99) ms | 63 (180) ms |
| Carriers | 2,797 ms, and 21,026 at a new map | 70 (81) ms | 55 (126) ms |

On 32 quiet cores, the worst of three runs of each was 52 ms while it plans, and 84 ms at a new map.

The last column is no longer planning. Reading the map takes 35 ms, and the rest is mostly signing the ledger's page, which has a line for each link that each session has tried.

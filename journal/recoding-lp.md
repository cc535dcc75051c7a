# The recoding LP: cuts, not flows, on a subgraph that the duals grow

A slow prototype, with one flow for each failure set, took 20 s a session. `close` has 1,560 sessions and 20 s on 32
cores, so the budget is 0.4 CPU-s each. "The reference" below is that prototype's cost for 154 of those sessions. Times
are CPU times on a shared machine, where a repeated run varies by a quarter.

## Formulation

Both forms solved cold on the same links, with the same answer (`formulations_bench`):

| Links | z | Cuts, dual simplex | One flow for each failure set |
|---|---|---|---|
| 19 to 86, the optimum's own, 12 sessions of `close` | 1 | 0.4 to 18 ms | 1.6 to 217 ms |
| 28 to 52, the optimum's own, 4 sessions of `small` | 2 | 1.4 to 6.4 ms | 22 to 380 ms |
| All 456 of `small`, 6 sessions | 1 | 6 to 27 ms | 630 to 3,800 ms |

Cuts win by 2 to 12 times in the first row, and by more as links or z grow. The flow form stays as the tests' oracle. A
path formulation was not built: it needs a row for each failure set and link, as the flow form does.

One solve is cheap, then. The time goes into finding which 50 of 10,000 links to solve on, with duals that are highly
degenerate: most detours that they price as worth it save nothing.

## What made the search fast

From 14200d7, on 50 sessions of `close` with z = 1. Each row changes one setting of the first.

| Setting | Cost / reference | ms a session |
|---|---|---|
| Cuts sought halfway to a feasible point, slack rows dropped, 15 detours a round by profit, idle for 3 rounds | 1.0039 | 162 |
| Cuts sought at the LP's own solution | 1.0032 | 505 |
| Slack rows kept until a pricing round | 1.0035 | 338 |
| Detours ranked by return on price | 1.0038 | 82 |
| One detour for each start and end | 1.0016 | 179 |
| Links dropped after 1 idle round | 1.0659 | 14 |
| Links dropped after 8 | 1.0000 | 497 |
| Clp's dense factorisation | 1.0043 | 1,269 |
| Dantzig pricing, or perturbation | 1.004 | 143, 162 |

Ranking by return favours cheap links between relays already in the subgraph, and those are what pin the duals down.
Stopping each solve once it is near a feasible point's cost gave no clear speed-up at z = 1, only slightly cheaper plans.
Clp's persistent arrays crashed. A pricing round with a loose tolerance once looped for ever, because the
"feasible" point was only nearly so and gave cuts that the solution already met. Such cuts are now filtered out.

## Three things that were wrong

1. **"No profitable detour" is not optimal.** On ten-relay graphs the search stopped up to 31% above the plain LP. A
   new relay often pays only when it has two ways in, since each is worthless when its own feeder fails, and no single
   detour shows that. A detour through new relays may now cost 1.5 times what it earns. Of 72 graphs with no cycles, 26
   missed by over 1% at a factor of 1, two at 1.3, and one at 1.5. `close` hardly noticed: 1.0050 either way.
2. **Pruning undid the duals.** That last graph dropped and re-added the same six links for ever. An unused link with
   zero reduced cost now counts as in use. All 72 are within 0.5%.
3. **Running out of work threw everything away.** One z = 2 session spent its budget on breaking cycles and fell back
   to stripes, 15% dearer. It alone took `close` from 1.0005 to 1.0050. Only the search for detours is now budgeted by
   traffic. Breaking cycles at a loose tolerance first did not help: the trials are the cost, not the last digits.

## Cycles

The LP may send both ways between two relays, and a plan may not. On `close`, closing a link for each cycle cost more
than 0.1% in 17 of 1,560 sessions. On ten-relay graphs with two or three uplinks it cost up to 11%, so there the choice
of link matters: each link of the cycle is tried, and a dear result earns another round of detours.

That is still greedy. Against the exact acyclic optimum, by branching on every cycle, 69 of 72 such graphs are within
0.5%, and the others miss by 0.6%, 0.9% and 4.7%. Reopening each closed link afterwards mended only the second, so it
was not kept. The test holds each graph to 5%, and the mean of each shape to 0.5%.

## Where it ends

`close` comes to 1.0004 of the reference, and `small` to 1.0001. On the six sessions of `small` that were also solved on
all links, the search found the exact optimum. Thirty detours a round reached 0.9998 at three times the CPU, so the
reference is itself close to the best, and single sessions beat it by at most 0.7%.

Effort follows traffic. A session with 0.4 Mbit/s may end 6% above its reference, which is 0.002% of the bill.

## Growth with z

`recoding_bench close 13 Z`: every 13th session, all with the same z. Costs are shares of three copies.

| z | Unit | Feasible | CPU-s a session | Slowest | Stripes | Optimum | Links in a plan |
|---|---|---|---|---|---|---|---|
| 1 | relay | 120 | 0.16 | 1.0 | 0.482 | 0.451 | 34 |
| 2 | relay | 120 | 0.48 | 5.8 | 0.849 | 0.596 | 63 |
| 3 | relay | 24 | 0.59 | 1.9 | 1.122 | 0.808 | 83 |
| 1 | carrier | 120 | 0.10 | 0.5 | 0.511 | 0.493 | 26 |
| 2 | carrier | 120 | 0.16 | 1.6 | 0.899 | 0.692 | 42 |

Time is capped by the effort, and at z = 3 by the 50 relays that 20,000 failure sets allow, so those optima are less
polished. The gain grows with z all the same.

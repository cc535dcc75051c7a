# A true lower bound

**The problem.** Promise 5 is measured against the optimum, which was only the best found. Against an exact LP it was up to 4% high,
which flatters the bill, and once 0.9% below what is possible, since each session's least came from a different allocation.

**The low side.** The optimum is now one allocation that fits. It starts from the plans, and each session takes its fractional plan
only if the others leave room. On `crowded` that raises it by 0.1%.

## The high side

| Method | `small` | `close` |
|---|---|---|
| The cheapest single routes | | The optimum is 51% above it |
| The search's own duals | Not a bound: they say nothing of relays outside its subgraph, and "no profitable detour" has been 31% wrong | |
| **The cut-set LP of all sessions on all links** | 0.01% under the optimum, in 0.9 s | Not tried: it would have 15 million columns |
| **Prices split among failure sets, by a first-order method** | | The optimum is 0.55% above it, for 600 CPU-s |

The joint LP is exact, capacity included, and any round of it is a bound. On 2,000 random tight maps it matched a plainly written LP to
0.1%, and proved 1,903 optima within 1%. The other 97 say that they may not be.

The second method is one session at a time. We expected a few dozen failure sets to be too few, since a route could slip through
relays that are in none. But such routes are dearer than the optimum or they would be in it, and adding the thinnest sets every 100
rounds catches the rest. Only a thousand of the 10,010 links are active at a time. The ratio of the two step sizes matters most. On
three sessions, as a share of the optimum after 1,500 rounds:

| Ratio | 3 | 10 | 30 | 100 |
|---|---|---|---|---|
| The worst of the three | 0.963 | 0.995 | 0.985 | 0.960 |

It stops at 0.997, so 0.3 of the 0.55% on `close` is by choice. The rest is light sessions, whose search has less effort, and cycles,
which the bound allows.

**`--prove` is off by default** where sessions times links is over 200,000. It would more than triple the CPU of `plan`, and changes no plan.
Turn it on to check a figure that rests on the optimum.

## What a cheaper search would cost

A third of the planner's CPU can be had, but not for free. On 120 sessions of `close`, single runs:

| Setting | Optimum | CPU-s |
|---|---|---|
| As it is | 0.06212 | 17.4 |
| A third of the work for each session | 0.06234 | 9.4 |
| A sixth, with looser solves and idle links dropped sooner | 0.06245 | 6.0 |
| Idle links dropped after two rounds | 0.06203 | 15.4 |
| Starting from the plan for the other direction | 0.06221 | 17.3 |
| The same, with three rounds | 0.06265 | 13.3 |
| Clp without its checks, or without dense factors | 0.06212 | 16.5, 19.0 |

The third costs 0.5% of the bill, about $200 a month on `close`, to save 150 CPU-s for each new map. So it was not taken, and [a faster solver](planning-speed.md) later gave more for nothing. Dropping idle
links sooner looked free here, but on all sessions it was 0.03% dearer. The other direction is a poor start, since prices differ by 10%
each way.

# Stripes fast enough for failover

**The problem.** When a relay dies, a gateway may re-plan dozens of sessions at once, within 20 ms in all. Times here are
from `bench_planner_times close` (640 nodes, 10,010 links, 1,560 sessions), on one core of a busy machine.

## One flow, and what is shared

Successive cheapest routes on the node-split graph give the cost C(n) of n disjoint routes for every n. C is convex, so
the best C(n)/(n-z) is reached as soon as the next route costs more than the ratio so far. That ratio is also the search's
cut-off, so the last search, which fails, does not cross the whole graph.

Searches run backwards from the receiver, as A*, with the costs from the *sender* as their first potentials. That way
round, all of one gateway's sessions share a single full search.

| | For each session |
|---|---|
| Stripes, building the graph and the sender's tree each time | 239 us |
| Stripes on a shared `PricedGraph` | 47 us |
| The same, certified | 59 us |
| z+1 disjoint routes on a shared graph | 13 us |
| Stripes that share no carrier | 512 us |

The aim was 100 to 200 us for a call that stands alone, and it was missed: laying out the graph takes 143 us before any
search. So the graph became an object that callers keep while the conditions hold.

## Where capacity binds

With k source symbols and at most L through any relay, a flow of k + zL survives any z relays. For a fixed k the
shortfall and the cost are convex in L, so each k on a ladder from 1 to 120 starts at the last best L/k and walks
downhill. A larger k must save 0.1% to be taken. On `crowded`, sessions planned alone come within 0.15% of a bound that
ignores capacity altogether.

## Carriers

Routes that share no carrier are NP-hard to find. The search gives each contested carrier to one lane and bans it for the
rest, depth first, remembering the cheapest route for each set of bans. It matches brute force on the tests' 500 random
graphs. On `close` it costs $0.06480/GB against $0.06196 by relay, 4.6% more, and refuses no session. On random meshes
where each relay's carrier is drawn at random it costs 17 to 34% more than the bound by relay, since a cheap route there
touches most carriers.

Menger's theorem does not hold for carriers. Three routes that each cross two of three carriers survive any one, yet no two
are disjoint. Refusing such a session would name a cut that does not exist. So when no disjoint lanes are found, the
planner alternates between finding z carriers that break all its routes and adding a route that avoids them. That ends
with a plan or with a true cut.

## Certifying without listing the failure sets

A failure set can do worse than a flow in hand only by taking relays that the flow crosses, and by no more than they carry.
Branching on just those covers every set. Stripes are proved at the root, and the same search names the thinnest cut.

## How time grows

`shapes.py mesh`, with 300 relays, 10 banks and z = 1 unless the row says otherwise. CPU seconds for the whole allocation,
one run each. The recoding tier has a budget of work that follows each session's share of the traffic, which is why its
time levels off with relays and with z.

| Relays (links) | Stripes | With recoding |
|---|---|---|
| 100 (1,484) | 0.03 | 4.3 |
| 300 (4,204) | 0.03 | 27 |
| 1,000 (13,680) | 0.05 | 105 |
| 3,000 (41,016) | 0.14 | 147 |

| Sessions | Stripes | With recoding |
|---|---|---|
| 90 | 0.03 | 27 |
| 380 | 0.09 | 67 |
| 1,560 | 0.33 | 109 |
| 6,320 | 1.48 | 283 |

| z (uplinks z+2 or z+3) | Stripes | With recoding |
|---|---|---|
| 0 | 0.02 | 0.02 |
| 1 | 0.03 | 30 |
| 2 | 0.03 | 68 |
| 3 | 0.03 | 72 |
| 4 | 0.04 | 2.0 |

Stripes grow in line with the sessions, more slowly than the relays, and hardly with z. At z = 0 stripes are the optimum,
and at z = 4 the limit on failure sets leaves the LP too few relays to work with.

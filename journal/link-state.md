# Signed link state

## The problem

Each of 40 gateways found each failure by itself, with a newly signed plan for every probe. At 1 Gbit/s that took hostile `close`
from 3.8 cores to 10.2. The dead relay's neighbours knew within a few round trips.

## Options

The sizes are arithmetic for `close`, not measurements.

| Option | Cost | Why not |
|---|---|---|
| Flood | About 25 MB for each failure | The bill |
| Send it back along the plan's own edges | Nothing new | A stripe has one way back, so one relay can withhold it |
| Put z+1 routes for each vertex in the plan | About 300 bytes on each of a plan's links, for every new plan | Plans change most under attack |
| **A watch: one envelope by each of z+1 routes, each minute** | About 900 bytes for each node that a gateway uses | |

A node reports all its links, and not only those that the watcher's plans cross. So several neighbours name a dead relay at once,
and the gateway does not try its other links one by one. Each report replaces the last, so nothing is lost with one.

News rides in ordinary envelopes, which each hop authenticates with a MAC. Checking the signature at every hop would cost about 5 ms
for each report across the mesh, for ever. The MACs need a secret between each pair of relays on the way, which is computed once. For
that reason a node with nothing to say does not answer a watch: 600 relays would all work out those secrets at the first burst.

Round trips ride only on reports that are sent anyway. Pushing each change would have every relay of a busy mesh reporting all the time.
A measured latency lengthens a plan's deadlines, but the map's stays the lower bound from which mixers place them. Otherwise a relay
could claim to be slow, and then bring deadlines forward by being quick.

The hold-down stops at 1 s, well short of routing protocols' usual, because a session must be back within 2 s of a cut's healing.

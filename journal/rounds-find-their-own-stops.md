# A round finds out for itself where its routes stop

## The problem

On a thin map z failures leave fewer than z+1 routes, so a round must pass on fewer. It must not pass if more than z failures have left the same few.
[The lease](route-lease.md) told them apart by an excuse: fresh failures, in the gateway's shared records, on every link that was needed. That [stopped the gateway](bugs/excuses-stall-the-gateway.md) in a wide outage, and [refused batches within z](bugs/wide-or-slow-faults-within-z-get-503.md).

## The options

| Option | Verdict |
|---|---|
| Ration the excuses | Tried before. With short turns it gave wrong refusals, and it mends none of the refusals within z |
| Pass on as many answers as z failures could leave, and let doubt end the lease | Not built. On a thin map one answer would then always do. After a lag a doubt takes over 5 s, and the promise is 3 s. `RouteLease.RestsOnNoFailureThatHasEnded` is such a case |
| Rest on blame's standing assessment | Not built. It needs no search, but it may be seconds old, and a slow link is closed and opened by turns |
| Knock at every relay of a missing route, and see how far it answers | Not built. A bad relay can drop only the deeper knocks, and so frame an honest link. A trace's nested reports prevent that |
| Traces with short timeouts, whose silences are no evidence | Chosen |

[The manual](../docs/contributors/failures.md#thin-maps) has the rules. The decision is the same `find_shortfall` as before, but on a few dozen links at most, all of them the round's own. A short timeout is safe here, since a late relay is one of the z too.
A map with 2z+1 routes needs none of it, and is searched once to learn that.

## What went wrong on the way

| Form | Result |
|---|---|
| One set of routes after another | A relay with five links took five round trips to prove, and seed 500486 stalled for 2.05 s. The sets that would come next now leave together |
| Only routes of a disjoint set | `RandomMap` seeds 103 and 129 waited for ever. Two stops seemed to need two culprits, and the link that showed one to be enough lay only on a route that shared a relay with the one that answered. Blame's links are now tried then |
| The lag counts only links that share no carrier | Not kept. With few carriers no overload could then be seen. The count is by relays as before, and is capped by what z carriers leave unexplained |

## Against 0.7.0

Real processes ran on five cores of a busy machine.

| Trial | 0.7.0 | Now |
|---|---|---|
| 600 simulator seeds with `--cut`: failures, stalls within z of over 1 s, and cuts noticed after over 2 s | 0, 5, 33 | 0, 4, 27 |
| `RandomAnswers`, 1,000 maps with failed relays and 250 with a dead peer: wrong or late answers | 0 | 0 |
| The same, 250 maps with relays that rewrite | 0 | 2 |
| Two of five carriers dark: the gateway's cores | 1, and it stalls | 0.34 |
| `small-hostile`, seed 7102, twice: p99, and the longest stall | 0.51 and 0.48 s, 0.55 and 1.0 s | 0.47 and 0.68 s, 1.9 and 1.8 s |
| The same, seed 7104 | 0.67 s, 1.4 s | 0.92 s, 1.1 s |
| The bill of those three runs, as a share of three copies | 0.553, 0.564, 0.565 | 0.551, 0.574, 0.573 |
| The hostile close at 200 Mbit/s, once: bill, p99 and cores | 0.504, 0.73 s, 2.7 | 0.509, 0.63 s, 2.5 |

The longer stalls of seed 7102 were not traced. Of the two wrong answers, seed 820021 accepted from 3.2 to 4 s after the break: a round with no probes crossed two flippers by chance, just after a lag, and its stops passed for one failure.
Seed 823008 gave `422` for 0.4 s beside three flippers that left the cut whole, and no round of it passed on stops.

## What it gives up

A relay or carrier is taken to have failed on all its links once eight have stopped. If several others happen to cause just those stops, only the doubt ends the lease, where an excuse was exact.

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

## What it gives up

A relay or carrier is taken to have failed on all its links once eight have stopped. If several others happen to cause just those stops, only the doubt ends the lease, where an excuse was exact.

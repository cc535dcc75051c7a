#A lease on the routes decides whether a batch is accepted

## The problem

Whether a session accepted a batch took twelve conditions. One was a check of the routes that *gave up* after a while and let batches through, because an attacker who moves could spoil every check.
After a lag it gave up before any test had failed, and [a batch got `202`](bugs/check-runs-out-of-time-after-a-lag.md) 3.4 s after the cut broke. What was heard was dated by its arrival, so pauses, handshakes and doubts each had rules of their own.

## The design

A session accepts and sends for 2.7 s from the sending of its last round that passed (`Lease`), and `RouteCheck` sends the rounds. Nothing else grants the lease, and no round passes by running out of time.
[The manual](../docs/contributors/failures.md#the-lease) has the rules. These went: the check's time limit and its extensions, the look timer and both pause rules, the backlog's free 3 s after a handshake,
`awaits_first_verdict`, `awaits_handshake_to_check`, `may_all_be_spoilt`, `gave_up_too_soon`, and `heard_by`. The code is no smaller, since the rounds now have to succeed against any z relays.

## What was tried

| Option | Result |
|---|---|
| The term is twice the shorter of the last two rounds | Rounds that sat out one stall looked like slow routes, and batches were accepted 5 s into a broken cut in all 8 `AfterStarvation` cases. It is now the least of three, and rounds that were out together count once |
| A term of 3 s | 19 of 520 simulator seeds accepted a batch after 3 s, most of them by a clock that ran slow. With 2.7 s, 2 did, for the next cause |
| A doubt leaves the lease alone | On a thin map a round passes if z failures explain what it met, and the next tests may find more. Seed 17 so accepted after 3 s. The first run of the cut trial also turned batches away after over 2.5 s in 95 of 300 seeds. So a doubt ends the lease, and a new round can overrule it |
| Rounds alone, when symbols are being spoilt | A flipper lets half of all traces through. So no round counts while such evidence is part of a doubt |
| Only blame says that z failures explain a round | A liar that passed blame's tests and stopped the rounds held a session for over 2 s (simulator seed 3000006). Stale findings held another for ever (`RandomAnswers`, 300236). Rounds now remember their own failures |
| `503` after 3 s with no lease | A peer that died beside z relays brought `503` before it was judged silent, in 2 of 3 known seeds. It is 12 s |
| Only rounds and whole generations renew | A congested session has no whole generation, so it traced its full links every 2 s. 16 of 500 overloaded seeds stalled, against 14 before, which may be chance. Acknowledgements by z+1 routes count again, now dated by the generation's sending |
| A round counts as slow whatever made it so | An independent tester (a model) paused the gateway for 4 s at a time. The term grew to 8 s, and batches got `202` 7 s after a break. Rounds that sat out a pause no longer count. So a gateway that never runs for a round trip gets no lease, and answers `503` |
| Blame's guess at a bad relay passes a round at once | Two droppers passed for one bad relay behind them, and one of 960 random maps gave a wrong `202`. Trusting a guess only after 1 s broke two tests and a simulator seed. After a failed round, the other routes are now awaited. One of the next 720 maps showed another: a last link stayed among the rounds' failures after it had answered |
| Only a guess at a whole relay awaits the other routes | One of 2,080 random maps gave `202` for 5.2 s (seed 303998), where the old verdict had none. A trace that had left 4 s before blamed one last link, after that failure had ended. The link excused a round, which passed with two of its traces still out. So after a failed round any excuse now waits for the whole round, and must cover every link on which it fails |
| Landings renew | Not built. A landing leaves out inputs whose link is down |
| A round after each handshake | It cost a restarted gateway's backlog a round trip. The handshake's own answers now count |

## Against the old verdict

| Trial | Old | Lease | Taken on |
|---|---|---|---|
| 1,200 simulator seeds with `--cut`: failures, and stalls within z of over 1 s | 0, 2 | 0, 9 | An earlier form, in which acknowledgements did not count |
| The same: cuts that took over 2 s to turn batches away | 19 | 14 | The same |
| 900 seeds of `moving-attack`: stalls of over 1.5 s, and over 2 s | 0, 0 | 6, 2 | The lease as described |
| `waits_bench`, `small-hostile`, 4 workloads by 4 seeds: mean bill, and p99 | 0.551, 1.49 s | 0.551, 1.45 s | The same, before pauses were left out of the term |
| `waits_bench`, the hostile close at 600 Mbit/s, 4 seeds: bill | 0.473 to 0.483 | 0.474 to 0.482 | The same |
| The same: p99 | 0.54 to 0.71 s | 0.52 to 0.71 s | The same |
| `small-hostile` on real processes, 3 seeds, on a busy machine: bill | 0.570, 0.575, 0.595 | 0.586, 0.585, 0.583 | The same, against 0.4.1 |
| The same: p99 | 2.8, 2.1, 2.1 s | 2.6, 1.0, 2.0 s | The same |

The stalls are the price. On a map with no route to spare, a round that meets a new failure must wait for its traces to time out, where the old check gave up and sent.
Renewing such a session a second sooner left 6 seeds over 1.5 s, and was not kept.

## An excuse must be as fresh as the round

On a map where z relays can break the cut condition, a round passed on the routes that z known failures left. Those failures could be of any age, or only reported, or guessed from a relay's other links.
1,600 random maps gave no wrong `202`, but a map made for it did at once. A relay with no spare drops through a lag, and heals as two relays before it break the cut. Batches were accepted for up to 7 s (`RouteLease.RestsOnNoFailureThatHasEnded`).

Now an excuse is a set of links, on each of which one of the gateway's own traces has failed. The round tries those that have not failed in the last second, and the lease runs from the oldest trace that it rests on.
If a cut stays broken from some moment, traces that all left after it cannot show both such a set and the routes that it leaves. So every lease rests on an older trace, and ends in time. The same maps now accept for 3 s at most.
The first form of that test lagged every link, and so may only have shown the longer term of slow routes. Its open route is now quick.

| Tried | Result |
|---|---|
| The round waits for its own traces to fail | Not built. An idle session beside a dropper would wait a timeout for each first batch. The tester's traces are as good, once they are dated |
| The usual timeouts for links that have failed already | On links of 0.25 Mbit/s those are over 20 s, and the session stalled. Such a link now gets its round trips and 300 ms |
| Only fresh failures say which draining relays have stopped | Nothing tests those, so one seemed to offer a route, and no round passed |

Before this, one of the 1,600 maps gave a late `422` (420960), and one of 200 with a dead peer a passing `503` (430030). Both give the same answers without the check. Of the earlier 2,080, three gave a late `422`, and two with the old verdict.

## Tests that turn on chance

Any change of a few bytes moves two tests of narrow links. With the old code, 22 of 35 inputs near that of `SteadyBill.IsNearTheOptimumForAShortBacklog` fail it, and with an early lease 19 did. It passes now by the same luck as before.
`SlowestRoute.KeepsItsConnectionThoughItCarriesTensOfKilobits` failed at 4 of 22 rates from 11 to 21.5 kbit/s with the old code. An extra first round made it pass until the next change, and was taken out.
Its cause was in the link: a path that drops 97% drops the pings that count loss too, so the rate never fell, and the savings of repairs ran out. A link now cuts its rate with no count.
Halving was too slow, and failed at 4 of 18 rates from 15 to 80 kbit/s. With an eighth none of those fails, and 4 of 7 lower ones still do.

## The old verdict is gone

The lease alone lets a batch in. [verdict.md](verdict.md) says what now chooses between `503` and `422`.

## A clone, and a silent peer

A gateway cannot know that its clone has delivered a batch without asking the peer. To ask before each `202` would cost a round trip, or 5 s while the peer is silent, and clients ask twice a second.
A lease does not help, since a clone can deliver within it. So a `202` says `"delivery": "unknown"`. A list already asks the peer, and marks its pending batches so if no answer comes.

A peer whose own relays all drop is still spooled for. The words changed: nothing is heard, and nothing is being sent. To make that true, sending now stops as soon as the peer is missed, and not only once it is down.

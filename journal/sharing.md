# Sharing capacity

**The problem.** Planned alone, the sessions of `crowded` all want the same cheap long-haul links: about 60 of them end
up full. `close` and `stretch` turned out to have none full at their declared rates, against our expectation, so the
other cases below multiply every session's rate.

## What was tried

`bench_sharing_methods NETWORK` runs them all, on stripes alone. Dollars for each GB, then CPU seconds.

| Method | `crowded` | `crowded` x2 | `close` x4 |
|---|---|---|---|
| Greedy, largest first | 0.04627, 0.07 | 0.04844, 0.12 | 0.06251, 0.41 |
| Greedy, smallest first | 0.04615, 0.03 | 0.04846, 0.07 | leaves 6% of the traffic out |
| 20 subgradient steps on prices, then greedy | 0.04598, 0.16 | 0.04810, 0.17 | 0.06225, 2.0 |
| 200 steps, then greedy | 0.04618, 1.2 | 0.04803, 1.0 | 0.06220, 17 |
| Filling in steps (below) | 0.04615, 0.4 | 0.04845, 1.2 | 0.06246, 2.2 |
| **Column generation** | **0.04582**, 0.13 | **0.04759**, 0.43 | **0.06213**, 0.48 |
| Its lower bound | 0.04579 | 0.04747 | 0.06210 |

Subgradient prices give a fine bound (0.04577 on `crowded` after 200 steps), but better prices did not give better
plans. At the right prices a session is indifferent between several plans, and the prices do not say how to split it.
The LP does. Its columns are whole stripe plans, found by the same flow that repairs a failure, and its rows are only the
places that have been overfull. On `crowded` it settles in ten rounds.

Greedy is within 2% everywhere that it fits, and was tempting. It lost because it gives no bound, and because it has no fair
answer to overload: at `crowded` x5 it drops whole sessions, and carries 23,141 Mbit/s at $0.0700. The LP carries 24,125 at
$0.0567, and no session gets under 58% of its rate.

## From fractions to symbols

Only 34 of the 240 sessions of `crowded` come out split among several plans. Adding up their plans could make a cycle, so
each is planned afresh as one flow, within its share plus what is free. That and the headroom together cost 0.06%.

It hurts only where a whole cut is full. At `crowded` x5, sessions spread over as many as 32 stripes lose up to 6% of their
fair share to rounding, and the cost ends 3.9% above the bound.

## Headroom

Planning to 95% of every capacity would slow sessions that fit, and planning to 100% leaves nothing for headers. So the last
5% of each place is a variable of its own, priced at 2% of the mean cost of a GB. It stays empty wherever a detour is about as cheap.

## Recoding within the shares

Every plan that a session holds may be in use, so it is reserved the most that any of them takes at each place. The recoding
LP runs for all sessions at once, each as if the free capacity were its own. They are then taken dearest first, and those
whose room has gone run again. On `crowded`, 54 ran twice and 38 three times, and the cost fell from $0.04582 to $0.04403.
Alone, ignoring each other, they would pay $0.04310.

The first version ran the sessions in waves of growing size, to avoid such conflicts (a2bfad1 removed it). It reached $0.04404
and took 5.3 s against 4.6 s. `close` has no conflicts at all.

## When nearly every link is full

`shapes.py overloaded --relays 300 --banks 40 --mbps 30000` fills 2,000 links at once. One solve then took 13 s, and hundreds
were needed. Clp's settings were no way out: on `crowded` x5, scaling, perturbation and three pricing rules all took 7.8 to 9.9 s.

So the LP has a budget, counted in pivots times matrix entries so that the result does not depend on the machine. Past it, all
sessions rise together in steps of 10%, and move away from places that are filling. Three things mattered:

- The price of a full place. At 10 times the mean cost of a GB, sessions fled so far that `crowded` x5 cost $0.0686, and `close` x4
  slowed sessions that fit. At twice the mean, it cost $0.0631 and slowed none.
- Passes at true prices afterwards, to undo detours: $0.0822 after one and $0.0686 after three, at the higher price.
- Sessions with a choice sat on links that others could not do without, and those then stopped at as little as 41% on networks where
  everything fits. Now a place that blocks a session becomes dear for good, and its other users plan again.

That network now takes about 100 s of CPU. The method is the weaker one, 12% dearer than the LP on `crowded` x5, and is used only
when the LP gives up.

# What stalls an overloaded mesh

## The simulator

Of 3,000 new seeds of the overload series, 74 stalled for over 2 s. In the nine that I read, later generations often arrived while the first waited in a queue.
The surplus had hidden that queue, until a relay failed or the plan changed and its route was needed. On links of 5 Mbit/s, the least window is most of a second for each session.

I expected earlier resends to cure it. They do not, since the resend joins the same queues. Each row is the 108 seeds that failed any checker, so a change that only reshuffles them may gain a few.
All were switches in a scratch build.

| | Stalls | Carried, of what the mesh could | Resends |
|---|---|---|---|
| As it is | 68 | 0.948 | 111 |
| The first generation goes again after 700 ms, if it is overtaken or a failure explains it | 67 | 0.913 | 4,261 |
| The same with no sign of loss | 69 | 0.899 | 6,920 |
| No wait for stragglers | 67 | 0.948 | 185 |
| Generations of 60 ms on slow links, not 200 | 63 | 0.949 | 101 |
| Nothing new once the oldest unanswered is 100 ms late, not 300 | 52 | 0.940 | 91 |
| Nothing new once the first is 200 ms late, even if it is overtaken | 50 | 0.940 | 107 |
| That, and a least window of 128 KiB | 48 | 0.944 | 105 |
| That, and traces allow for 768 KiB ahead of them | 42 | 0.938 | 130 |
| That, and any overdraft pauses for lateness | 41 | 0.941 | 72 |
| That, and a lost plan is neither written off nor followed at full pace | 35 | 0.919 | 65 |
| The last six together | 27 | 0.911 | 83 |

So the cause is how much is in flight, and false silences that write it off. None of these was kept. Holding new bytes behind the first, with no write-off in a mesh that lags,
stalled a stream for 9.8 s in `SlowestRoute.HoldsUpNoStreamOnceAnotherRouteFails`. The rest trade throughput for fewer stalls, and together still leave two in five.

## Real processes

With 640 processes on under three cores, gateways logged 241,596 faulty verdicts for 1,423 generations. Most silences were of links that had acknowledged nothing.
Each of those drew z+1 more tests and a survey of eight routes, neither of which heeded congestion. They now do.
Making re-plans, rounds of tests and route checks wait in proportion to the lag was wrong. After a stall, 11 of 300 seeds took over 2 s to accept again. Even 200 ms between re-plans put a doubt past 3 s.

| Hostile `close`, 7 Gbit/s for 12 s on 16 cores of a shared machine | Carried, Gbit/s | Re-plans | Thin | Wrongly refused | All CPU, over the link cipher's |
|---|---|---|---|---|---|
| Before | 2.9 | 6,961 | 0 | 0 | 22.3 |
| After, with those waits and the two rules above that were not kept | 2.4 | 5,401 | 0 | 0 | 18.3 |

These are single runs, and the cipher took a quarter longer for the same bytes in the second. So they show fewer plans, and no gain in the rate. The second also broke promise 5, at 1.168 in dollars.
Each resent under 130 of 20,000 generations, so no budget for resends was built.

## What could be deleted

Each mechanism was switched off in a scratch build, for the protocol's tests.

| Without | Result |
|---|---|
| Surveys of spare routes | A stream stalls behind a slow route |
| Spare routes in a route check | An idle session waits for a dropper |
| Keeping to stripes that are only late | A late relay is left for full copies |
| Setting aside failures that lie behind others | An old failure hides a broken cut |
| The warning from a bank's own relays, and a further route for acknowledgements | The tests pass, but 300 seeds with a cut resend 1,027 generations, not 860 |
| Searching on another thread | The tests pass, but virtual time cannot show what it saves a busy loop |

So all stay.

## A second attempt

Of 3,000 new seeds, 82 stalled, four carried too little, and one fell behind its reserve. None gave a `422`, named an honest relay or lost a connection.
About a tenth of the stalls were holds for a cut that only seemed broken, and three were waits for the gateway's other sessions. Nearly all the rest waited for generations in flight.

| 2,000 seeds | Stalls over 0.5 s | Over 1 s | Over 2 s | Carried too little |
|---|---|---|---|---|
| As it was | 787 | 233 | 51 | 2 |
| [A late answer ends every silence that it crosses](bugs/answered-silence-still-counts.md) | 796 | 232 | 48 | 2 |
| [Small generations at a slow pace](bugs/slow-pace-stalls-a-small-session.md) | 717 | 216 | 50 | 2 |
| Both, and a session with nothing in flight waits only 0.5 s for the others | 725 | 211 | 46 | 2 |
| All three, and a least window of 128 KiB | 728 | 215 | 45 | 2 |

The first, in a narrower form, and the second were kept, as each removes a plain mistake. The others gain no more than chance would, and the third would let every session of a hub past its throttle.

- **Behind the reserve.** In seed 100202563, z relays fail for good. After 5 s the session gives up its reserved plan for one with a whole surplus, and the links that are left have no room for that at its rate.
  There it cannot have both. In 100050284 the session keeps its plan on the two routes that are left, and its window is often shut.
- **Too little carried.** In seed 100200856, sessions keep returning to a relay that carries a twelfth of what the map says, and the queues that they leave there hold their windows.
- **A route that sheds** (`SlowestRoute.LosesNoSymbolsThoughTheSessionCannotAvoidIt`). A queue that gets more than it passes must shed, unless the session slows. A liar looks the same, and it is promised that z of those cannot hold a session under its reserve. So no fix keeps both.

After both fixes, 4,000 more seeds passed `blame` and `carriage`. `blame` excuses no `422` and no name for a late relay. It allows a `503` only while more than z relays are faulty or 1.5 s behind, as the promise does.
The lab cannot measure that, so it calls every such `503` wrong, and is stricter than the promise.

Eight runs of `small-hostile` at 2.5 Gbit/s on two cores, with lone gateways, and three at 1.2 Gbit/s with `--members 3`, all passed with no thin generation and no wrong refusal. So they do not explain [the two that were once thin](hedges-and-lag.md) on a whole machine.

## A third attempt

Of 400 new seeds, nine stalled, seven of them in the `close` scenario. Three of those are `Overload.StallsNoSessionWithinZInAHostileClose`. That they share a cause with the stalls of a whole machine is not shown.
None failed `carriage`, so the simulator still has no case for the two thin generations.

`SlowestRoute.ThatIsLongAndLosesPacketsHoldsNoSessionToItsReserve` keeps up for 59 batches of 100. A window that may stretch two or four times as far left that at 59. Without `Window::is_overdue` it was 89.
So overdue landings shut the window first, but they are not the only cause. Neither change was kept.

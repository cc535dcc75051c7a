# Refusing a session only on proof

**The problem.** Twelve parallel relays of 100 Mbit/s, each its own carrier, carry 1,000 at z = 2. The planner refused 700, and said
"add capacity": its branch and bound had run out of steps. By relay, ten such links refused 860 of 900, since nine was not among
the counts of symbols tried. One reason stood for both "impossible" and "gave up", and the first breaks promise 4 when it is false.

## Options

| Option | Against it |
|---|---|
| Never refuse for capacity, and slow instead | A rate that cannot be carried would be accepted, and back up for ever. Promise 4 says that the sender is told |
| Decide by the exact LP | It needs a row for each failure set, and a gateway decides on its loop. It also passes rates that only a recoded plan carries, and stripes must be a complete mode |
| **Search, then look for a proof, then slow** | Leaves a narrow band where a session is slowed though it fits, or though it does not |

The proof is z failures and a maximum flow under the rate, with capacities rounded up, or a sender whose own capacity cannot hold its
surplus. It tries the heaviest relays first and prunes as the certifier does, but shares no code with it.

The search gained three things. Stripes by relay are tried first for carriers too, and win whenever they certify, since nothing
by carrier is cheaper. A flow with a limit on each carrier gives unequal shares. And every count of symbols is tried, but only after the
proof has failed, so that hopeless rates do not pay for it.

## Result

`RELAYMESH_TIGHT_MAPS=1000 planner_test --gtest_filter='Tight*'`: random maps with cycles, at 60% to 100% of what an exact LP allows.

| Of 1,000 | By relay | By carrier |
|---|---|---|
| Refused though it fits | 0 | 0 |
| Slowed though it fits | 39 | 64 |
| Slowed and not refused, at 105% | 33 | 25 |

A ninth of those sessions ask for exactly the LP's rate, which whole symbols seldom reach. Where stripes lose all that passes one
relay, only a recoded plan would fit, and the session is slowed to the stripes' rate.

## Budgets

Each phase has its own budget, in arcs looked at, so a result is the same on any machine. 300 parallel relays at z = 32 never finished:
the price by carrier that `plan` shows beside a session ran a fresh search for each count of lanes. It now takes 0.02 s.

On 6,000 relays and 200 banks, a gateway with all its uplinks down froze its API for 7.6 s. That was no budget's fault. Searches run
back from the receiver, so each crossed the whole map before it found the sender cut off. A search that runs long now looks at the
sender's end, and its estimate includes the least surcharge on a first link. Together they bring re-planning to 0.66 s, for 199 sessions.
Idle sessions are also reviewed 50 ms at a time. The longest pause is still about 2 s, since calls and probes of all sessions seek routes in the same
turn, and a new map is planned in one turn, which takes 3.5 s by carrier.

## Draining

A draining relay was closed, so draining could refuse a session that killing the relay only slowed. A high price alone would not do: no
price is sure to be above every way round. So a plan is first sought without draining relays, and only then with them at ten times
the dearest link, which keeps their use to the least.

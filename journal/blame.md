# Finding the bad link

## The problem

The receiver sees only that a generation came short, and behind a mixer it may not see even that. The sender must learn which
link is at fault from relays that may lie, within a second or two, without calling a slow relay bad.

## How to ask

| Option | Cost on a 30-relay plan | Verdict |
|---|---|---|
| Ask each relay by z+1 routes of its own | 30 route searches and about 600 frames | Dear, and a relay's silence says nothing of which link failed |
| Flood the question and the answers over the plan | About 3,000 frames | Too dear |
| Trace each path of the plan, with nested answers | About 20 traces and 280 frames, no search | Chosen |

These are counts on paper. Only the last was built. It has a property that I did not expect when I chose it: the trace
travels the same connections as the symbols, so "I wrote them" followed by "I have not got them" is evidence whatever the
delays. Only silence depends on a timeout, and a late answer withdraws it.

The same source routing carries handshakes and acknowledgements, so plans hold no control routes and a restarted receiver needs
no plan of its own. That costs two bytes a hop.

Links to all neighbours are opened at the start, not on demand. A TLS handshake across an ocean is longer than a mixer's
deadline, so a repair plan's first generations would have been lost.

## What went wrong

- **MACs that did not nest.** A flipper spoiled the receiver's MAC in a trace, the receiver dropped it, and the honest last relay
  was named. The simulator found it (seed 550). It is the same reason that tags nest, and I had missed it.
- **Erratic relays were never named.** The rule wanted more than z links each failing for 2.5 s. A flipper lets half of its
  traces through, so its links kept passing. Naming took 9 to 18 s or never came. Counting all links that failed within a
  window would have framed an honest mixer next to an attacker on the move. Now it is the spell of being implicated that must
  last, and the same attackers are named in 2.9 to 4.8 s on `close`.
- **Two dead neighbours discredited everyone.** With z = 1, an honest relay next to two dead ones had "more than z" failing links,
  so its word stopped counting, a dead relay was reopened, and an infeasible session sent a generation. A neighbour is now
  discredited only if it also has over half as many failing links as the relay that it accuses.
- **Idle sessions did not know.** They accepted a batch long after their cut was gone. Each gateway now traces one idle session
  every 500 ms.
- **A lost plan lost a generation.** A dropper that began to behave had never passed its plan on, and the next node discarded the
  symbols while it asked. They are now held for a second.

## How much a past failure should cost

My first surcharges were high, on the guess that avoiding a doubtful relay is nearly free. Against an attacker who moves to the
new thinnest cut each second, they chased the session onto dear routes. Below are the ranges over the nine misbehaviours on `small`,
as a share of the optimum without the first attackers (`attacks_bench --moving`, 20 s).

| Link: each strike, most | Relay: each strike, most | z = 1 | z = 2 | Resends in all |
|---|---|---|---|---|
| 0.3, 1.2 | 0.1, 0.8 | 1.17 to 1.47 | 1.14 to 1.61 | 5 |
| 0.1, 0.4 | 0.05, 0.8 | 1.12 to 1.55 | 1.01 to 1.55 | 4 |
| 0.1, 0.3 | 0.03, 0.5 | 1.02 to 1.41 | 0.96 to 1.54 | 3 |
| none | none | 0.96 to 1.06 | 0.95 to 1.17 | 24 |

None is cheapest, but it returns at once to relays that have just failed, resends eight times as much, and can never move off
a link that is merely slow. I took the third row. I later tried 0.03 and 0.15 for a link and 0.01 for a relay, and went back. On
`close-hostile` at 2 Gbit/s the bill was 0.506 of three copies before and 0.503 and 0.509 after, which is noise, and two fixed liars
held a z = 2 session at 1.43 times its optimum instead of 1.10.

That was still over half, until [doubts were weighed by their number](bill-under-attack.md). The attack sits on the uplinks of the two largest banks, which carry or receive over half of all traffic,
and restoring the surplus means using three of their five. Recoding smaller generations and refining more often gave 0.504 and a
worse p99, so I dropped both. Staying on the attacked plan for longer would bill less, since garbage is not forwarded, but only by
leaving the surplus spent.

Stripes alone were not enough against a fixed attacker either. With one of three uplinks gone they are two full copies, 1.24 to
1.33 times the recoded optimum without it. Running the LP once the same stripes have stood in for a few seconds, instead of after 15 s,
brought that to 1.01 to 1.09.

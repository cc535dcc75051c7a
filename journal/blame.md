# Finding the bad link

Many of the rules below have since been [replaced](controller.md).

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

## What diagnosis costs

A relay failing every 2 s and one attacker raised the close's frames from 69,000 a second to 120,000. I counted them by reason, with
the whole workload on virtual time. These are thousands a second on one seed. The last column includes other changes to the protocol.

| Frames | No faults | Before | After |
|---|---|---|---|
| Probes: plans and symbols | 0 | 12.4 | 3.6 |
| Traces of probes, and knocks | 0 | 12.4 | 6 |
| Audits | 0.1 | 3.6 | 4 to 5 |
| Polls that move acknowledgements' routes | 0.1 | 3.1 | 0.7 |
| Acknowledgements | 18.1 | 22.3 | 19.1 |
| Sessions' plans | 3.3 | 7.6 | 6.1 |
| All, with data and idle checks, over the whole run | 69 | 120 | 87 |

I had expected audits to be the largest item. It was the probes: 790 a second, each signed, and sent and traced to the far bank, though
most only found that a dead relay was still dead. Now a trace alone asks that. A probe goes by few hops to its link and on to the
nearest peer, and its trace stops one link further.

Routes for acknowledgements moved on every doubt, in every session that had sent within 3 s, and onto cheap detours rather than short ones.
They now move only off what is closed, when the session has work. The same rule for prices took reviews of plans from 17,600 a second to 3,100.
Nearly every search for stripes still built a graph of its own, so one is now copied from the whole map's, whose tree serves as its lower bound.

Detection of steady attackers did not change. Means of 48 trials of `attacks_bench` on `close`, in ms:

| | Out of the plan: before | After | Named: before | After |
|---|---|---|---|---|
| `flip` | 692 | 679 | 4,248 | 3,846 |
| `drop` | 908 | 878 | 4,298 | 4,313 |
| `lie` | 1,102 | 1,009 | 5,505 | 5,062 |

A delayer aims at each trace's timeouts, and a short trace gives it less to aim at, so it is now silent less often. With z = 2 it stayed in the plan
for 1 to 8 s or more, where it had been 1.5 to 3 s. In 12 trials, naming `replay`, `stall` and `delay` took 0.6 to 1.3 s longer on average.

What failed:

- **Tracing only as far as the link.** A flipper or a liar shows on the link after it, and some were not named in 10 s.
- **Exploring only once a retest had failed**, after a silence too. An erratic relay passes that retest, and was never explored.
- **Testing a closed relay's links on one beat**, so that they fail together. Erratic relays were named no sooner, and a dropper 0.2 s later.
- **Sending the second copy of frequent acknowledgements less often.** At one in 50 ms it would save 6% of those copies, since few sessions are so busy.

## Wrong answers about feasibility

These came to light once [the history judge](history-checker.md#the-cause-of-a-422) asked for the cause of each `422`. None lost or reordered a batch.

**A displaced gateway** called its sessions infeasible for one turn of its loop. It now has no transport from the moment that it hears.

**A dead relay was reopened**, and an infeasible session passed for protected for 0.4 s. The rule on discredited neighbours, above, is not monotonic: one
more report about the *other* dead relay took a witness's say away.

My first fix (d1f5f9b) kept a closed relay closed while more than z of its accusers were open. It passed every test, 100,000 simulator seeds and 63 history runs, and was
far worse than the fault. The trials of a reviewer (a model) had three to five relays dead at once, which none of those do, and an honest uplink stayed closed for good. They also showed that the
older code could do the same. The guess was never the trouble: nothing tested it again.

In the first trial two uplinks and two or three cables of `ocean` die, and one uplink returns. In the second two uplinks die and stay dead. Both are on virtual time.

| | Still not protected after 75 s | Left `infeasible` wrongly |
|---|---|---|
| Before | 20 of 800 | 31 of 1,200, and one sent |
| A closed relay stays closed (d1f5f9b) | 95 of 400 | 0 of 400 |
| A neighbour's trouble with a closed relay does not count, always | 21 of 400 | 0 of 400 |
| While infeasible, try both ends of each failing link by other links, every 400 ms | 4 of 800 | 5 of 1,200 |
| That, and a test may cross a closed relay when there is no other way | 0 of 1,600 | 5 of 1,200 |
| **Both, and the third row only while infeasible** | 0 of 3,200 | 0 of 2,400 |

Half of the last row's seeds were new. The four in the fourth row were a deadlock: two honest uplinks were closed, and each was the only way to the links that would have cleared the other.

The next review took out a quarter of `small`'s relays. Retests then used the whole budget, so the same few ends got what was left, and an honest relay was named in 6 of 96 trials.
Two ends are now tried in each round, ahead of the retests and the longest untried first. That named none in the same 96, and kept both columns at 0 (1,600 and 1,200 trials).

**A bank that came back from a cut** drew `422` for up to 1.7 s. Its own bytes were resent first, so it was heard, while TCP still held what its relays
sent to it. My first thought was that the judge was wrong, since those links really were silent. But the sender knows how long the bank was away, and so how long TCP may
take. It now holds batches for that long without refusing any.

- My first test healed one link both ways, and passed without the fix: the late answers on that link already excuse the rest. Healing only the bank's own direction shows it, for
  four outages of five.
- My first fix kept one time for each bank. A bank that can speak but not hear seems to return every second, so the session was never called infeasible. Each failure is now
  excused by one return only.
- I first timed the outage from the first unanswered poll (6e0b0de). An idle session sees only the end of one, so 11 of 1,500 trials with each direction's own backoff still had a `422`.
  Timing it from the bank's last word is simpler, and left 0 of 3,000.

**A paused sender** refused a batch 50 ms after it woke, for a cut that had ended 2.2 s before. That was one history run in about 150. The promise could have left out
paused time, but a pause should cost only time. So a gateway that is refusing keeps a pulse, and after a missed one it holds batches for 0.6 s while it tests again.

**Left as it is.** When two uplinks fail within a second of the bank's return, 19 of 200 trials were not yet called infeasible after 12 s, with or without these changes. Those sent nothing,
but one of 100 other trials sent four generations more than 2 s after the cut, also with or without them.

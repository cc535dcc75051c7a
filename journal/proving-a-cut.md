# Proving that a cut is broken

Its intervals were later replaced by [a third answer](not-known-yet.md).

## The problem

Promise 4 failed both ways. Of 100,800 simulator seeds, 29 refused a broken cut later than 3 s, and 17 refused with only z bad relays. Real processes on a starved core gave wrong `422`s too.
A refusal took two failed tests of each link, and nearly every test failed by timing out. Printing each trace showed three wrong assumptions.

| Assumed | But |
|---|---|
| A timeout means that the link is out | After a relay had stalled, its links took 1 to 3.5 s to repair their backlog. The attacker had moved on, so they counted as a second failure |
| Two tests of each link mean that they failed together | One link's tests could be seconds older than another's, and both be of one attacker |
| The silence is the other end's | In the real run that I traced, the gateway's own loop had stood for 5 s, and its relays' answers lay in its sockets |

Longer timeouts cure the wrong refusals and cause the late ones. That was the trade that congestion had made, by adding 3 s to each trace.

## Options

| Option | Against it |
|---|---|
| Refuse on signed link state alone | News may be held back or replayed, and comes only from nodes that are watched |
| Wait longer after any stall | A rule for one attack, and a relay could then put off a refusal |
| **The hop says what its own link sees, and each run of tests proves an interval** | Relays that acknowledge and drop are refused 3 s later than dead ones. Their batches are held meanwhile |

A link's acknowledgements pass every queue, so its silence is positive evidence, and a trace need not wait for it. Timeouts on a link that still acknowledges
prove only an interval that ends 3 s before the last of them. One pure function finds the intervals that overlap. It replaced the separate rules for a lasting silence, a reported one and a returning bank.
That last gave a bank's links as long to come back as it had been unheard, up to 4 s, which was TCP's back-off. Datagram links ping every 200 ms.

## The margin

Any change reshuffles the seeds, so the simulator now counts how long each refusal took. These are shares of the runs on ideal links, about half of which have a cut that is found by silence.

| | Runs | Over 2 s | 2.25 s | 2.5 s |
|---|---|---|---|---|
| Intervals alone | 800 | 25% | 17% | 5% |
| Other links into a silent relay are tried at its first silence, and one test is enough where the hop says that the link is silent | 600 | 16% | 4% | 0 |
| A hop waits only its own share for a link whose acknowledgement is overdue | 1,500 | 3% | 0.3% | 0 |

The tail was discovery. Each neighbour of a silent relay takes a second to be sure, and begins only when it has something to send.
What remained was in the links: a round trip remembered from a slow spell put off their silence by 2 s or more, and their rate came back slowly after a stall.

On one core beside 1 to 6 busy loops, one of four runs of the overload workload had refused wrongly. Beside 2 to 10, none of eight did afterwards, and none named a relay.

## What diagnosis costs

Thousands of frames in 20 s of hostile `close` at 1 Gbit/s, on virtual time. The quiet run has 410 to 450. Other changes fell between the rows, so only large steps count.

| | All | Tracing spare routes |
|---|---|---|
| After any lost plan or first silence | 752 | 70 |
| The first silence must be of a link whose acknowledgement is overdue | 685 | 46 |
| And the lost plan must have a link that is reported | 660 | About 13 |

On real processes, on a shared machine, the hostile run then took 1.30 times the quiet one's processor time, and 1.37 with the machine overloaded. Both are single runs.
In the first, half of the sessions were off a dead relay in 0.24 s and a silent one in 0.40 s, but the slowest took 3.7 and 4.2 s.

**Trying a relay as soon as one neighbour reports it** cost some 60 thousand more, and the slowest session still took 4.1 s to leave a silent relay. It was dropped.
The slow sessions that I traced were sending only small batches, by stripes that avoid the relay. It stayed in their plan for full-size generations, which is the one that the lab watches, until
someone's traffic or a keepalive crossed that link. Finding it sooner would take traffic on every link of every idle plan.

# Keeping overload out of the mesh

Many of the rules below have since been [replaced](controller.md).

## The problem

[Budgets on diagnosis](overload.md) had moved the point of collapse without removing it. I made it cheap to see: `close` at 4 Gbit/s,
with all 640 processes confined to 8 cores. At commit 4b0477f that run never recovered. After 72 s, 3,471 batches were unacknowledged,
7,232 generations had been resent, 677 sampled ones were thin, and two honest relays were named. A timeline of each process's
run-queue wait showed why: the trace ended at 12 s, and the cores were still full 30 s later, of polls, probes and resends.

Nothing limited what a gateway put into the mesh. A congestion mark needs a queue in front of a link, and a starved relay has none:
its backlog is in its sockets and the scheduler.

All figures below are single runs on a machine that other work shared, and goodput varied by a third between repeats. Counts of frames
came from temporary counters.

## The signal

| Signal | Why not, or result |
|---|---|
| Relays report their own lateness | Not built. One liar would hold every session down |
| The gateway's own timer lateness | Kept, but it sees only its own machine |
| The round trip | Counts repairs and mixers' deadlines, which z relays can cause. The simulator's stalls came from just that |
| Lateness beyond the plan's worst case with z bad relays | Chosen. The surplus hides z slow routes, so they cannot raise it |

A window for each session is not enough: 1,560 sessions with one generation each is gigabytes. So the gateway has one as well. It
follows the median of its peers, and needs three, so that one slow bank cannot narrow it.

## The steps

| `close`, 4 Gbit/s on 8 cores | Goodput, Gbit/s | Resent | Thin | Named | False silences |
|---|---|---|---|---|---|
| Before | 0.47 | 7,232 | 677 | 2 | |
| The two windows (commit 088e9ed), two runs | 1.15, 2.20 | 190, 614 | 31, 28 | 0 | 3,563 in the second |
| Traces wait four times the lag, and skip what was decoded | 2.48 | 385 | 15, all from the lab not yet adding top-ups | 0 | 2,143 |
| A silence is confirmed before its ends are explored | 3.07 | 117 | 0 | 0 | 247 |

I expected the windows to be the cure, and they were half of it. The rest was a chain reaction. Each silent link drew up to 24 probes
of its ends, so once more than one probe in 24 met a false silence, the silences multiplied with no further load. Exploring only
after a second failed test costs 400 ms in closing a paused relay.

Waiting also pays. Batches that queue in the spool leave as fewer, larger generations, and the 8 cores carried 3 Gbit/s where 32 idle ones
had needed 3.2 cores for each.

## A starved receiver

At 8 Gbit/s on the same cores, the busiest bank's busiest link still fell behind until its relay shed it. The other stripes decoded
and were acknowledged, so the surplus hid the queue from the very signal that I had chosen for being hidden from.

| Change | Runs with no thin generation |
|---|---|
| One floor of 1 MiB for every gateway's window | 2 of 2, but the busiest bank drained last, alone |
| A floor of 100 ms of each gateway's declared rate | 0 of 1, at 3.0 Gbit/s against 2.4 |
| 96 MiB on the last hop, no sending while overdue, links read evenly | 1 of 2 |
| A delayed session believes marks, and may slow to 1/256 | 1 of 3 |
| No sending once an answer is 200 ms behind | 3 of 3, with relays at 44 to 63 MB instead of 130 |

The last was the real cause. The window narrows on an answer, and a swamped receiver sends none for seconds, while "overdue" grew with
the lag. I kept the two before it for their reasoning, though these runs cannot show that they help.

I also tried shedding every stalled link after 4 s instead of 1.5 (commit c17fd0c). A test of that bound failed, rightly: only a
receiver needs the time, since no surplus covers it.

## Memory

A heap profile at 12 Gbit/s put 633 of a gateway's 893 MB in generations that were decoded and waiting for its disk: each of 39 senders
had its own window. The receiver now gives credit out of one budget. A fixed split by declared rate would also bound what is in
flight, but a 30 MB batch on a quiet session would then take seconds, so I did not build it.

## Full links

`crowded` had thin generations too, at 4b0477f (22) and after the windows (108). I guessed at the pacer. Replaying every generation's
plan against the links' capacities showed something else: a third of the bytes were on plans that the allocator had never made. A
session that met a full link moved to the cheapest other routes, which were fuller, and insisted on its reserved rate there.

| `crowded`, 15 s | Frames shed | p99, s |
|---|---|---|
| Before | 2,043 | 8.6 |
| No floor off the reservation, and a return to it when held down | 112 | 4.0 |
| Queues weighted by what a session puts on that link | 24 | 4.8 |
| No weight at all off the reservation, and 10 s before shedding | 118 | 5.8 |
| The weight back, and no speeding up while an audit finds symbols queued | 3, and 0 on a new seed | 5.3, 4.6 |

Taking the weight away looked fairer, but a burst then starved for longer than any mark could report.

## One starved machine

All of the above starved one machine evenly. On eight 4-core machines, hostile `stretch` collapsed in two runs of four. Moving London's 19
processes onto one busy core did the same to hostile `close` at 2 Gbit/s, at the first try. So I gave virtual time a model of a shared processor
(`overload_bench --crowd london`), which counts each kind of frame and repeats exactly.

There, goodput was zero for 14 s after the trace and the faults had ended, while the mesh carried 13,000 new plans a second. They were
probes. Each gateway saw a few silent relays in a prompt mesh, so it probed at its full budget, and 40 budgets are more than one machine.

| Step, on virtual time | What it showed |
|---|---|
| A relay that has answered late gets one test in the time that an answer takes | No name and a quarter of the probes, but still no goodput. What was in flight to the busiest bank rose from 27 to 250 MB with almost nothing acknowledged |
| A resend no longer lifts "nothing new while answers are behind", and timeouts follow the lag near the session | It stays at 30 MB, and the backlog drains |
| A test that goes unanswered widens the gap | A relay more than 5 s behind is not heard at all, so the ration had been weakest where it was needed most |

So the guess was half of it. The other half was that the rule against sending blind measured from the last sending, and each resend began a new burst.

The choice that matters is what a late answer may buy. [Lag from z+3 slow links](overload.md) had failed because it lengthened everyone's timeouts. Here a
silent link closes as soon as ever, and lateness only delays the late relay's own tests and name. It is never charged to a bank, or one uplink
could hold up the audits of the rest.

| Hostile `close`, 2 Gbit/s, London on one busy core | Goodput, Mbit/s | No receipt | Thin | Named | Control, MB |
|---|---|---|---|---|---|
| Before (471d935), two runs | 785, 542 | 24%, 36% | 46, 57 | 3, 4 | 354, 909 |
| After, four runs, the last three with cheaper probes too | 1,408, 1,781, 1,746, 1,920 | none | 0, 1, 0, 0 | 0 | 141, 95, 90, 94 |

Hostile `stretch` at 1.5 Gbit/s, starved the same way, went from 296 Mbit/s with 24 honest relays named to 1,101 with none, and passed. One run each.

I did not find the cause of that one thin generation, though [three possible ones](thin-generations.md) came up later. In `attacks_bench` on `small`, 12 trials each, no attacker stays in the plan more than 0.3 s
longer. One that stalls is named in 8.0 s instead of 5.1, since it does answer late, and the rest within 0.5 s of before. Lifting the ration from a
relay that had also lost symbols changed neither figure, so I dropped it.

There is still a limit. With London's relays on 0.15 of a virtual core, several times short, the first generations of 78 sessions alone are more
than 5 s of work. Goodput there was still near zero 3 s after the trace, frames were shed, and one relay was named.

My first model made each waiting process delay all others by a time slice, and my second read one frame from each link in turn. Both
showed collapses of their own making, so check a finding there against the real lab.

## The slowest route

Acknowledgements follow the fastest routes, so the window never saw the busiest link's queue. That is what thinned generations at 18 Gbit/s.

| Option | Verdict |
|---|---|
| Credit that covers the slowest stripe | Not built. One relay that drops its stripe would stop the session |
| Believing marks | Already there, but the pacer backs off from the plan's bottleneck, far above what a window-limited session sends |
| The receiver reports how far marked symbols straggled, and a session that is delayed anyway pauses | Chosen. A dead relay reports nothing, and a liar cannot cause the delay |

| 4 s of the busiest bank's intake at 18 Gbit/s, on 0.6, 1 and 1.4 virtual cores | Frames shed | Resent | Last receipt, s |
|---|---|---|---|
| No pause | 70, 0, 0 | 677, 446, 136 | over 24, 9.3, 5.8 |
| As long as they straggled (d815563) | none | 292, 143, 94 | 13.7, 8.5, 8.5 |
| Half as long, chosen | none | 264, 217, 36 | 12.4, 9.2, 6.0 |

It is feedback and not a bound: with whole regions several times short, 10 to 19 frames were still shed after 11 s. In the real lab no run at 18 Gbit/s was thin,
but nor were two with the pause taken out, so only virtual time shows that it helps. Goodput at 18 Gbit/s was 6.1 to 8.7 in six short
runs on a shared machine, against 8.6 at 9 Gbit/s, and 8.5 and 9.9 without the pause.

One late answer also used to narrow a session's window for seconds, which on a busy host was the largest cause of long waits. A delay under 500 ms now
counts only if something sent after it was seen is late too.

## A session that stopped for good

One run of 40 s at twice the rate left 36 batches of one session in its spool, with the mesh idle for 24 s. Three more runs with logging did not repeat it. I
suspected the pacer, whose longest gap is only 15 s, and then the API. Reading the code found it: custody leaves a record's header unconsumed
until it is whole, and a sender whose window was under one generation waited for everything to be consumed. Its rate recovers only by sending. A test with
false marks and a sink that keeps ten bytes hangs without the fix. That it was this run's cause is an inference.

## Memory at twice the rate

Hostile `close` at 6 Gbit/s for 40 s on 8 cores, which held 2.8. From 18 s to 55 s the stores grew from 20 to 53 GB. The mean gateway's heap in use
went from 78 to 87 MB and its resident size from 117 to 141, falling to 109 at the minute's trim. Relays stayed at 16 to 17 MB. That level matches
one generation read ahead for each of 39 sessions. A smaller floor would shrink generations just when frames cost most, so I left it.

## Sending across a broken cut

The soak's six `sent_while_infeasible` looked like slow detection on a busy machine. But a session that sends every few seconds has no traffic to
detect anything with, and on virtual time the same two failures need no lag to catch it out.

| Option | Verdict |
|---|---|
| Trace before sending after a pause | Not built. A round trip on the first batch of every idle session |
| Trace idle sessions more often | Not built. 40 times the idle traffic |
| Each gateway watches its own uplinks, and tells its senders | Chosen. One hop, only while an uplink is quiet, and it covers the cut that is nearly always the thinnest |

Senders now hold within 1 s of the second failure. On `close`, with those two faults at three banks, the lab counted 59 such sendings before and none after.
Since holding no longer waits for the verdict, a verdict that rests on silence can wait 1.2 s for a late
answer. In the worst starved case that took 33 wrong `infeasible` states to none.

## What a relay can gain by feigning slowness

A review of the changes above found that each had handed something to one bad relay. All three cases are in `tests/protocol/feigning_test.cc`.

| One relay | Result | Change |
|---|---|---|
| Drops symbols, and adds 3 s to the time that it says it held a trace | Its ration always went to the same link, so honest uplinks that had come back were never tested. The session stayed `infeasible` for over 200 s | No link is refused a test for over 3 s |
| The same, with no other failure | It was never named, in 9 places of 16 | The same |
| Trickles out held symbols with marks, after one pause of the receiver | Each renewed the sender's pause, for 7 to 8 s | Something must land between two pauses |

Seed 27619 of the simulator showed a fourth. An attacker who moves makes two relays look slow, which counted as delay that z relays cannot
cause, and bought a pause of 2 s. Such evidence now buys 0.4 s, and the longest pause is 1.5 s.

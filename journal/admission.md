# Keeping overload out of the mesh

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

## What is left

All of the above starved one machine evenly. On eight 4-core machines, hostile `stretch` collapsed in two runs of four, with honest relays named
and about four times the control bytes. The examples were all near the busiest bank. My guess is that one starved machine looks like a few dead
relays to gateways that are not lagging themselves, so none of them holds back its diagnosis. It is untested. Confining only the hub relays to a
busy core should show it on one machine.

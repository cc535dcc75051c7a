# Stalls that outlasted their cause

## The problem

On [cold memory](fresh-memory.md), the largest bank stalled for 11 to 12 s in every run of one seed, always from about the tenth second, and with up to eight cores idle. A log of each overdue generation showed why.

1. Relays that stall held symbols and traces for 2 s, and moved on each second. The gateway took that for a lag of the mesh.
2. [Stragglers](one-rule-for-losses.md#stragglers) then earned every generation a wait of four times that, which reached its limit of 10 s.
3. The next attack dropped symbols. Each session stopped behind a true loss, so nothing arrived that could have shown the lag to be over.

At 7.5 Gbit/s on warm memory, that wait explained 92% and 72% of the samples of generations over 1.4 s old. In most of them the gateway no longer counted as congested.

## Options

6868d40 has each behind a switch. Cells are single runs: p99 and longest stall in seconds, and the bill over three copies. The last column had 14 cores of a busy machine, which was too few.

| | Cold, 6 Gbit/s | Warm, 7.5 Gbit/s | Saturated, 2.2 Gbit/s |
|---|---|---|---|
| As it was | 17.4, 11.4, 0.498 | 3.4, 6.7, 0.512; 7.8, 9.5, 0.503; 7.5, 5.5, 0.507 | 18.7, 9.9, 0.511; 16.6, 19.1, 0.514 |
| Resend after 400 ms, while needless resends are under 2% | 14.7, 10.3, 0.520 | | |
| A lag is no longer than the time since a prompt generation | 23.6, 19.2, 0.518 | 1.6, 2.4, 0.501; 3.3, 4.7, 0.511; 9.6, 5.0, 0.512 | |
| Both | 18.0, 9.2, 0.522 | | |
| No lag at all | | 28.6, 16.8, 0.636, and a thin generation | |
| No wait for stragglers | | | 20.0, 7.2, 0.529 |
| That, and the shorter lag | | | 25.3, 5.4, 0.533 |
| The wait on credit, the shorter lag, and the last two rules of the next table | | | 20.6, 12.6, 0.513 |

So the lag prevents a collapse, and in saturation the wait saves 0.016 of three copies. Neither can go. The shorter lag may help, but it also sets how long an upload outwaits a doubt, and was not kept.

**Chosen: the wait applies only once resends have proved needless** (540aa60). Each 32 prompt generations pay for one. A gateway that was healthy a moment ago resends at the usual time, and a saturated one behaves as before.

## The bill after an overload

Offered 14 Gbit/s for 15 s, the mesh broke promise 5 while it worked off the backlog, at 1.241 of the optimum. I guessed at the spills' savings, and logged each generation's plan.
The largest part was stripes round closed links. A congested gateway retested one link at a time, so links stayed closed long after the attack had left them.

These are a third of that trace on 14 cores, one run each. The attack ends at 15 s, and the last failure at 19.

| | Closed links add, 15 to 20 s | 20 to 25 s | Judged bill |
|---|---|---|---|
| As it was | 0.082 | 0.034 | 1.150 |
| No savings for spills while congested | 0.116 | 0.084 | 1.184 |
| That, and **eight retests at a time** | 0.050 | 0.004 | 1.250 |
| Those, and mending while congested. Three batches got a needless `503` | 0.053 | 0.008 | 1.189 |

Only the retests were kept (ffb3b3d). **The promise is still broken.** The judged time is the last 5 to 8 s.

I guessed that the lab was counting symbols that were queued when that time began, and not their payload. That was wrong. In full runs on 32 cores, the plans that senders chose explain it.
Those of one seed cost 1.140 of the optimum from 24 to 27 s, and the meters showed 1.187. Headers make most of that gap. Of the 0.140, spills were 0.028, stripes after too many top-ups 0.032, and detours round links on probation 0.078.
That last part grew after the attack had ended. The backlog filled the largest banks' uplinks, which were then taken for slow, or for too narrow to carry a surplus.

| Seed 9703, at 14 Gbit/s | Judged bill |
|---|---|
| As it is | 1.197, 1.168 |
| One strike for each spell of slowness, not for each sighting (ea9731b) | 1.249, 1.178 |
| A slow link costs no more, unless it is too narrow | 1.172 |
| Nor if it is | 1.097 |

Two other seeds passed, at 1.088 as it is and 1.091 with the second row. Only the last row helps, and it would leave sessions on links that shed their surplus. So nothing was changed.
Telling a link that other backlogs have filled from one that is narrow is untried.

## The two together

| On virtual time | Before | After |
|---|---|---|
| Overloaded seeds that fail a checker, of 500 | 16 | 14 |
| London on one core: last receipt and longest stall, s | 10.6, 4.2 | 10.3, 3.5 |
| On half a core | 23.4, 12.1 | 21.5, 10.6 |

## The wait on credit, measured alone

The hostile close on 32 Zen 5 cores, in turn, mostly beside a small mesh. Each list is in the order of its seeds.

| | p99, s | Longest stall, s | Of three copies |
|---|---|---|---|
| 6 Gbit/s, with credit | 1.8, 2.5, 2.5, 1.0, 2.1 | 2.5, 2.5, 4.6, 1.6, 4.5 | 0.510, 0.517, 0.510, 0.504, 0.498 |
| Without | 3.1, 4.9, 2.6, 3.0, 1.9 | 5.8, 4.9, 4.2, 4.4, 2.5 | 0.511, 0.509, 0.505, 0.512, 0.504 |
| 7.5 Gbit/s, with credit | 11.6, 16.1, 8.6 | 7.2, 7.4, 8.2 | 0.517, 0.521, 0.515 |
| Without | 13.9, 8.1, 6.3 | 7.5, 8.2, 3.8 | 0.509, 0.513, 0.510 |

It lowered the p99 in four closes of five, for the same bill. Past the machine's limit it cost 0.007 of three copies, and was slower in two of three. It stays, since the close is the job.

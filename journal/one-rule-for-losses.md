# One rule for losses, and a lag that ends

## The problem

[Hedges](hedges-and-lag.md) had not shortened the hostile close's stalls of 3 to 6 s. Those also occur on virtual time, where no processor is busy, so the protocol adds them.
A temporary log of each sending, acknowledgement and verdict showed four causes.

1. A loss waited behind the back-off of lesser audits, for up to 800 ms, and the attacker moves every second. At the largest bank, traces that a dropper held took all 64 places.
2. Resends took the plan that had just lost the generation, and each failure doubled the next wait. One generation went six times.
3. A small bank's budget for hedges ran out within one attack.
4. Two stalling relays and one that had been paused passed for a congested mesh. Traces then waited 3 s, losses went unexplained, and their overdue generations kept the lag alive.
   In the lab the largest bank's stood at 1,065 ms for 13 s.

## What was tried

`bill_bench` on a third of the hostile close's batches, with up to three traces. The attacker follows the plans, so like runs differ by 0.003 in the bill. Rows with "and" add to the one above.

| | Of three copies | Resends' part | p99, ms | Longest stall, s |
|---|---|---|---|---|
| Hedges (6c16a28) | 0.4945, 0.4946 | 0.0050, 0.0051 | 757, 880 | 4.6, 4.8 |
| Hedges off | 0.4953, 0.4956 | 0.0045, 0.0041 | 750, 755 | 3.3, 3.9 |
| Hedges only as fill-ins | 0.4949, 0.4939 | 0.0050, 0.0046 | 735, 642 | 6.1, 4.5 |
| One timer, and losses audited at once | 0.4969, 0.4975 | 0.0043, 0.0025 | 646, 656 | 2.6, 3.7 |
| And resends keep off both ends of doubtful links | 0.4940, 0.4968 | 0.0047, 0.0039 | 612, 521 | 3.4, 1.5 |
| And they survive z+1, and wait for no audit | 0.4973, 0.4955 | 0.0091, 0.0038 | 492, 545 | 1.3, 2.7 |
| And prompt generations fade the lag, and only small resends survive z+1 | 0.5012, 0.4983, 0.4903 | 0.0112, 0.0061, 0.0019 | 656, 654, 486 | 1.4, 1.6, 1.0 |
| And a dropper's last link closes at once | 0.4929, 0.4938, 0.4901 | 0.0032, 0.0030, 0.0031 | 527, 581, 550 | 1.8, 1.6, 1.6 |
| And new bytes wait 400 ms for the audit, and explained losses go on the usual plan. Not kept | 0.4966, 0.5013 | 0.0048, 0.0091 | 645, 585 | 1.9, 1.3 |
| **As kept (c02c34c),** with other work on frames | 0.4966, 0.4969, 0.4961 | 0.0057, 0.0062, 0.0049 | 542, 707, 524 | 1.5, 1.5, 1.1 |

So stalls fell to a third, and the bill did not fall: it may be 0.002 higher. The variants were switches in a scratch build, and only the first and last rows are commits.

In the lab, at 3 Gbit/s on one trace, with 20 of 32 shared cores in use:

| | Of three copies | p99, s | Longest stall, s |
|---|---|---|---|
| Hedges | 0.502 | 1.33 | 2.1 |
| A draft, whose fill-ins came after the receiver had dropped the rest | 0.505 | 1.42 | 7.6 |
| About as kept | 0.501 | 0.75 | 1.4 |
| The same, with no limit on time for mending. The attacker then kept to the largest bank's uplinks | 0.511 | 0.94 | 2.5 |

Other workloads, with b97a280 and one run each:

| | Result |
|---|---|
| `rush`, on virtual time | p99 1.7 s, from 2.5 |
| `tight`, in the lab | p99 6.9 s, longest stall 1.2 s, nothing thin or resent. It failed with half the usual patience: a session of 6 Mbit/s still had a batch of 64 MB, and 15 behind it |
| Quiet `close` at 7.8 Gbit/s for 12 s, in the lab | It carried 7.4 at 1.081 of the optimum. Resends, all needless, were 1.5% of that. Nothing now caps their share |
| `small` at 1.5 Gbit/s on one core, alone and beside eight busy loops | 1.173 and 1.166 of the optimum, so promise 5 still breaks. 6c16a28, which also takes more processor time, had 1.37 and 1.92 |
| 1,000 new seeds of the overload series | 42 failed, 11 of them `blame`. With hedges, 40 and 8 |

### Slow links

The first timer failed 14 of 100 seeds of the simulator's overload series, against 4 with hedges. On a full link a generation is always partly there.

| Resends also wait | Failed, of 500 seeds | Resends |
|---|---|---|
| With hedges, for comparison | 25 | 1,173 |
| As for a lag of 600 ms, while marks come | 31 | 1,085 |
| As for a lag of four times what the bytes in flight take, while marks come | 29 | 942 |
| **The same, marks or not** | 23 | 248 |

Lifting that wait once a failure explains the loss brought the needless resends back, even for hard failures. So it counts 512 KiB at most, which is little on a fast link.
The series still fails about one seed in twenty. The three that I read were on links far narrower than the map.

## The bill

At 6 Gbit/s on virtual time, with hedges, the quiet close billed 0.4770 and the hostile one 0.4969.

| Cause | Adds |
|---|---|
| Resends | 0.0061 |
| Stripes that stand in, and copies | 0.0064, 0.0022 |
| Mended plans, less the advised ones that they replace | 0.0027 |
| Top-ups | 0.0012 |
| Plans, probes, traces and headers | 0.0013 |

With two recorded attacks played back, so that the attacker does not move with the change:

| | Of three copies | Longest stall, s |
|---|---|---|
| c02c34c | 0.4984, 0.4996 | 1.3, 2.3 |
| Four mends at once, with no limit on their time | 0.4949, 0.4976 | 1.1, 1.4 |
| A closed relay is tested after 400 ms, not 1.2 s | 0.4949, 0.4966 | 1.6, 1.4 |
| No guard against top-ups | 0.4941, 0.4990 | 1.3, 1.4 |
| **Four mends within the limit, and the quicker tests** | 0.4936, 0.4992 | 1.3, 2.5 |
| That, and no guard. Not kept, since the guard bounds what a false top-up costs | 0.4923, 0.4983 | 1.3, 1.4 |
| That, with the guard, and fill-ins that wait 300 ms more for their audit and then take the usual plan. Not kept | 0.4914, 0.4966 | 1.5, 2.5 |

The last row saves 0.002, and makes the ten longest stalls 0.3 s longer. The goal of 0.490 is missed.

## A cut that breaks after starvation

13 of 100 random maps on real processes had a wrong `202` or a late `422`, and 33 of 96 runs did on virtual time (`AfterStarvation`). The stale lag made traces wait, and route checks gave up first.

| Option | Wrong, of 96 | A starved machine's last receipt, six seeds |
|---|---|---|
| A lag is kept for 20 s while generations are overdue | 33 | 55 to 64 s |
| It is kept for 3 s | 0 | 70 and 73 s, and four never |
| Only traces forget it after 3 s | 5 | 57 to 65 s |
| **And a check counts time, and not attempts** | 0 | |

The last three rows also keep a check going while no route answers. Then the 13 maps and 100 new ones had no wrong answer.

## Long routes

The window left no time for a link's repairs, and counted a stripe as a whole generation. With both mended, `uneven` carries 162 Mbit/s with a p99 of 71 ms, from 120 and 1.1 s.
That workload lasts 3 s, and on virtual time the window still fills after 5.

I had blamed the window for `far` too. It carried 1,105 and 546 Mbit/s on a busy host, where 0.3.3 had 1,423. In the second run the receiver's small socket buffers overflowed, and its links slowed to a third of their rates or less.

## Thin generations

Those of saturated runs were lost on a link that an attacker had just left deaf or closed, after they had queued through its attack. The lab now [counts that attack](changed-tests.md#one-rule-for-losses) among z.

## A marginal test

`HardTimes.ACongestedGatewayStaysNearTheOptimum` bills about twenty generations, so one needless resend of a large one adds over a tenth. That is why small changes flip it.

## Stragglers

With the one timer, `mesh_overload` broke promise 5 under sanitizers, at 1.202 of the optimum. A log of each resend showed a lag of 0.15 to 0.6 s, while a few generations came 1 to 4 s late.
A session had forgotten one such straggler before it met the next. Resends added about 0.05 to the bill, advised stripes in place of recoding 0.05, and re-plans, which I had suspected, 0.01 to 0.02.

Each figure is one run of that test under sanitizers, on one core of a machine whose load was 60 to 370. A star marks a busy loop on the same core, and a dagger the rows run at the highest load.

| | Of the optimum | Resent |
|---|---|---|
| Before | 1.175, 1.178, 1.191, 1.194, 1.150, 1.177, 1.155\*, 1.155\* | 28 to 69 |
| Wait three times the lateness of needless resends, and in the second run eight lags | 1.156, 1.162 | 33, 23 |
| Wait twice the greatest lateness of any of the gateway's sessions | 1.136, 1.135 | 9, 3 |
| Four times, and at least eight lags | 1.130, 1.133 | 1, 1 |
| Four times, and at most sixteen of the present lag † | 1.196, 1.174 | 63, 60 |
| That, and late advised stripes are kept, or any † | 1.142, 1.161 | 33, 36 |
| That cap, and stripes only if within 5% † | 1.151 | 24 |
| That cap, patient mixers, and stripes only within 2 to 5% † | 1.098, 1.092, 1.117 | 30 to 36 |
| Four times, with each sample capped by the lag of its time | 1.133 | 5 |
| And patient mixers in every congested session | 1.094, 1.122, 1.116\* | 5, 33, 23 |
| **The same, as kept (9dda1a9)** | 1.072, 1.073, 1.079, 1.080, 1.080, 1.082, 1.089, 1.064\*, 1.084\*, 1.084\* | 0 to 7 |
| And stripes only within 5%. Not kept, since its processor time at saturation is unmeasured | 1.064, 1.070\* | 0, 1 |

Without a cap, one outage or bad receiver would delay every session's resends. A cap by the present lag makes everything due whenever that lapses. Resends still have no budget.

`waits_bench` under attack gives the same figures with and without the wait: longest stalls of 2.4 and 1.2 s on two traces. As kept, the second has 1.2 s, and a recorded attack 1.3 s.
The new test on virtual time resends 3 of 178 generations, and 18 of 200 without the wait.

**Not fixed:** the test also meets the known needless `503`, in its first ten seconds. That broke promise 4 in 5 of the 8 runs before, and in 3 of the 13 with the kept rules.

A log of those doubts showed that each ended within 2 s, and that the lag was known by the time of the refusal. Of 13 runs side by side, 2 had a needless `503`. Counting a doubt as passing for eight lags gave none in 13,
but broke three tests of how soon a real one is reported. So status reports a doubt as before, and only the upload waits for eight lags, or 5 s at most.

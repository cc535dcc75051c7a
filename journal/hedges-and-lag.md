# Stalls when processors are short: hedges, a throttle and a measured lag

[Landing windows](landing-windows.md) has the same flow control on full links. This is what it took on a busy machine.

## The problem

The hostile close stalled for 5 to 15 s whenever its machine was nearly full. Links were not the cause: they were throttled for 2 of 1,245 link-seconds with a backlog.
A temporary log of each session's sendings, acknowledgements and verdicts showed one chain of events again and again.

1. Two attackers sit on the largest bank's uplinks, so its sessions with z = 1 do lose generations.
2. The attackers, and a little scheduling delay, make more than z links answer late. That turned the congestion flag on, for 53% of all generations at 4 Gbit/s.
3. Under the flag a resend waited 2 to 10 s, each trace 3 s more, one audit was out at a time, and an idle session's check took 4.5 s.

What is left after that is the largest bank's own loop. It runs 55 to 60% of the time and waits for a core 35 to 40%. No rule of flow control cures that.

## What was tried

All are single runs of hostile `close` with 1,500-byte packets and 0.1% loss. Compare only within a table. The lab runs of the second and fourth shared their machine with
other work, and like runs there differed severalfold in p99, so they show collapses and little else.

**On virtual time,** 2 Gbit/s, three traces:

| | p99, ms | Longest stall, s | Of three copies, at sockets |
|---|---|---|---|
| Landing window alone | 686, 531, 496 | 3.1, 5.9, 2.4 | 0.481, 0.480, 0.477 |
| And no congestion flag | 692, 782, 492 | 3.1, 10.3, 1.9 | 0.482, 0.484, 0.474 |
| And early resends, with polls by every way | 498, 591, 475 | 2.0, 2.3, 1.7 | 0.477, 0.481, 0.476 |
| And those as copies on z+2 routes | 490, 560, 485 | 1.4, 2.2, 1.5 | 0.480, 0.486, 0.475 |
| And marks ignored | 490, 586, 480 | 1.4, 2.0, 1.2 | 0.484, 0.486, 0.475 |

**In the lab,** 2 Gbit/s on 14 cores:

| | p99, s | Of three copies | Thin |
|---|---|---|---|
| No flag, and any resend that a failure explains is free | Collapsed: 5,520 of 14,484 receipts | 3.2 | 1,710 |
| The flag, and resends out of 5% of the traffic | 8.6 | 0.546 | 0 |
| The same with a flag that is harder to raise and milder, and marks ignored | 30.8 | 0.740 | 0 |

**A starved machine,** `overload_bench examples/small --crowd london --cores 0.02`, three seeds or more:

| | Last receipt, s | Most in flight, MB |
|---|---|---|
| 0.3.3 | 51 to 52 | 5 |
| Landing window alone (f068900), one seed | Never | 60 |
| A throttle for each session, from arrivals | 62, or never | 34 |
| And the gateway's, and a limit that fades slowly | 69, or never | 43 |
| And overdue generations count as samples (d397856) | 53 to 63 | |
| A measured lag that is kept for 5 s at most | Never | |
| Kept up to 20 s while generations are overdue (a46798c) | 62 to 65, or never | 28 |
| And neither bursts nor resends by overtaking while it lasts (e3c51ce) | 55 to 68 | |

So that case is still slower than in 0.3.3, by 5 to 30%.

**In the lab,** 2.7 Gbit/s on 20 cores, one trace. Each row adds to the one above.

| | p99, s | Longest stall, s |
|---|---|---|
| 0.3.3 | 3.5 | 7.3 |
| Hedges within a budget, fined when needless (9758cd5) | 5.2 | 5.2 |
| Mixers do not wait out lateness | 1.1 | 4.2 |
| A loss that a failure explains is resent after the lag (1348a4f) | 1.2 | 5.7 |
| Traces and resends go on up to a lag of 500 ms (8fb03b1) | 0.9 | 2.4 |

**On a quiet machine of 32 slower cores,** where 0.3.3 takes 39 to 47 CPU-s/GB. Each pair ran in turn on one trace.

| Gbit/s offered | First | Carried, p99 | Second | Carried, p99 |
|---|---|---|---|---|
| 5 | 0.3.3 | 4.9, 2.3 s | e3c51ce | 4.6, 13.7 s |
| 6 | 0.3.3 | 5.4, 17 s | e3c51ce | 4.2, 27 s, and 2 thin |
| 4.5 | 0.3.3 | 4.4, 6.2 s | e9af74d | 4.4, 2.7 s |
| 5 | 0.3.3 | 4.7, 12.3 s | e9af74d | 4.5, 10.8 s |
| 6 | 0.3.3 | 4.8, 22 s | e9af74d | 4.1, 25 s |
| 4.5 | Traces allow twice the lag | 4.2, 10.0 s | Five times | 4.4, 4.8 s |
| 5 | The same | 4.5, 10.9 s | The same, on a busier host | 4.2, 18.6 s, and 2 thin |
| 6 | The same | 4.0, 28 s | The same | 4.8, 21 s |

The last three also resent after five lags and not three, and took stripes at up to a quarter more. That left the count of recoded generations as it was at 6 Gbit/s, and was not kept.

**On 32 quiet Zen 5 cores** at 6 Gbit/s, three new traces, in turn. Both take 34 to 35 CPU-s/GB, and neither had a thin generation.

| | p99, s | Longest stall, s | Of three copies | Resends, % |
|---|---|---|---|---|
| 0.3.3 | 1.6, 3.2, 2.2 | 3.8, 6.7, 5.1 | 0.499, 0.498, 0.498 | 0.5, 0.2, 0.4 |
| b530cc1 | 3.4, 3.6, 1.8 | 6.2, 3.4, 6.2 | 0.506, 0.504, 0.501 | 2.1, 1.7, 1.2 |

**So at the full rate all this has not shortened the wait, and it adds about 1% to the bill.** The resends explain the bill. More generations are undecodable too
(403 to 1,034, against 377 to 405), which is not explained. The gains show only where processors have some slack, and on full links. Hedging should be measured again, on and off, once the close takes less processor time.

## Wrong guesses

- **That a landing window could replace every lateness window.** It bounds memory, but a full one stands for seconds before a starved processor. Traces time out behind it, and the resends feed the queue.
  The throttle and the gateway's admission came back, so `sending/` is larger than before, and not smaller.
- **That the flag could simply go.** On virtual time nothing missed it. In the lab, false silences bred plans, plans bred resends, and five of six generations were resends.
- **That a budget is enough for hedges.** A saturated mesh spent all of it with no fault at all, for 3% of the bill. The receiver now counts the resends that brought nothing.
- **That a session learns its lateness anyway.** One that resends everything gets no sample, and billed 2.3 times the optimum under jitter. A needless resend now gives the sample.
- **That marks are idle once there is a window.** Without them the bill was a little higher and no wait was shorter, so they stay.

## What it costs, and what is left

Resends are 0.7 to 2% of the hostile bill, against 0.1 to 0.5% in 0.3.3. A saturated mesh also recodes more and re-plans up to twice as often.

A saturated close still has a thin generation or two in about one run of ten. Two were looked at. Both were lost on the last link into the largest bank, one while it waited for a link that closed.
No queue shed them. [Both were attacks that the lab did not count](one-rule-for-losses.md#thin-generations), and hedges have since gone.

Hop-by-hop credit was not built. Nor was releasing a window by audits, since a later landing on the same links proves as much for nothing.

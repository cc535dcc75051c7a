# What a backlog waits for

Three goals were missed: a p99 of 2 s on `rush`, 0.35 s on `close`, and waits of half a minute on `tight`. I logged each generation, hold and acknowledgement.
Figures are single runs on virtual time, unless they say otherwise. The losing options were switches in a scratch build, and are not commits.

## `rush`

**The floor.** The largest bank is sent 2.2 Gbit/s at z = 1 and 0.75 at z = 2 for 5 s, on five links of 1 Gbit/s. On n links a session needs n / (n - z) times its bytes.

| Links that work | Needed, Gbit/s | They carry | Wait at the end, if all share it evenly |
|---|---|---|---|
| 5 | 4.0 | 4.75 | None |
| 4 | 4.4 | 3.8 | 0.8 s |
| 3 | 5.55 | 2.85 | 4.7 s |

So where the attacker sits during those 5 s decides the figure, and 2 s is out of reach while it holds two of those relays. On a seed where it went elsewhere, the whole workload had a p99 of 0.77 s.

I had guessed that plans crowd onto the cheapest links. They do not: no link carried under two thirds of what another did. The wait falls on the busiest session. Each bank has at least 4% of a busy link,
so the small ones lose nothing, and marks take the largest to its floor. It then needed twenty round trips to recover, and its plan carries only a fifth more than it was offered.

These are that bank's inbound batches for 11 s, as p99 in ms. Rows with "and" add to the one above.

| | No fault | One of its relays is bad | The attacker moves among them |
|---|---|---|---|
| Before | 1,069 | 3,448 | 2,765 |
| Any plan may spill, at its whole bottleneck | | 3,081 | 2,310 |
| And marks are ignored | | 1,814 | 1,865 |
| Any plan may spill, and a bank is sure of only 0.4% of a link | | 3,834 | 3,725 |
| Any plan may spill, and the pace recovers ever faster | | 2,509 | |
| And marks slow it to 0.8, not 0.65 | | 2,265 | |
| And a plan on unreserved links spills only while no marks come | 444 | 2,592 | 2,174 |
| **That, with 0.65 again** | 762 | 2,886 | 2,410 |

- **Ignoring marks** won here, and lost in the lab on a busy machine, where those links carried only 0.7 Gbit/s. The second column billed 1.157 and 1.155 of the optimum, against 1.095 with marks, and no wait was much shorter.
- **A smaller share** only moved the wait to the small banks, whose generations were then resent.
- **Slowing to 0.8** stalled 2 of 300 `liars` seeds for over 2 s, where 0.65 stalled none. That may be chance.
- **Spilling under marks** spends the allowance on plans that meet the same full links.

In the lab on that machine, one whole trace had a p99 of 10.4 s before, and 14.3 s with the last row but one. The attacker held up to two of the relays, and resends were 4.4% and 7.6% of the bill.
In the second run 544 of 2,033 were needless. **So the gain is not shown on real processes.** Both runs predate the links' catching up on their pace.

The quicker pace also broke `SlowestRoute.HoldsUpNoStreamOnceAnotherRouteFails`. With one route dead and one too narrow, the session kept its reserve on stripes that needed the narrow one, and resent every generation.
A narrow stripe no longer counts as open there, and the test now limits resends too.

## `tight`

No session is starved. The longest waits are large batches on plans of 10 to 30 Mbit/s: 64 MB takes 57 s at 9. With each session alone on its plan, six traces have a p99 of 5.6 to 13.2 s, and longest waits of 15 to 35 s.
Spilling costs such a session two to five times as much, so a small bank's allowance buys a few MB. 0.3.3 had a p99 of 28 s, so this is no regression.

The first spill often used up a small bank's allowance, on a wait of 250 ms. The wait must now grow with the premium.

| Allowance, and the wait that is worth twice the price | p99, s | Longest, s | Of the optimum with no faults |
|---|---|---|---|
| 2%, whatever the price | 7.4 | 19.6 | 1.137 |
| The same with [more mending](mending-by-stake.md), as are the rest, and marks ignored | 6.9 | 18.6 | 1.137 |
| 2% and 4 s, with a slower second plan | 7.2 | 17.4 | 1.132 |
| 4% and 8 s, the same | 6.9 | 18.5 | 1.139 |
| 5% and 8 s, with no premium counted above that | 6.1 | 17.6 | 1.153 |
| **3% and 6 s** | 6.8 | 19.5 | 1.139 |

`crowded` went from 806 to 740 ms, for 0.001 more. Nothing shortened the longest wait by much. Two designs might, and were not built.
Borrowing against future savings would break promise 5 for a lone session. Using what others have reserved and leave idle would put a stripe behind them whenever they return.

## The tails of the close

`bill_bench --loss-percent 0.1` plays real links on virtual time. Its first 5 s of the quiet close have a p99 of 0.47 s, near the lab's 0.52, so processors are not the cause. The hostile run has ideal links.

| The slowest batches | Quiet, 1% | Hostile, 1.5% |
|---|---|---|
| Mean wait, ms | 560 | 629 |
| From their last generation's leaving to the receipt | 330 | 550 |
| The check of an idle session's routes | 112 | 13 |
| Credit, for a batch of over 6 MB | 55 | 20 |
| The pace and the window | 62 | 40 |
| Share that met a resend | None | 65% |

The start is over-counted in the first column, since every session is idle then. Those plans take 128 ms one way, and 92% are recoded. A mixer waits for all its inputs, so one lost packet on any long link adds that link's round trip.
So about 0.4 s is the floor while links repair by asking again. A parity packet in each hundred would cost 0.005 of three copies.

Under attack the slow ones are sessions with z = 1 that crossed both attackers, and waited out their plan's deadlines. [Resending sooner](one-rule-for-losses.md) raises the bill. Neither tail was changed.

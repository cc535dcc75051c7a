# The bill, by whether a fault explains it

## The problem

The hostile close bills 0.504 of three copies in the lab, against a goal of 0.490. With no faults it bills 0.479, and the optimum is 0.458.
[An earlier breakdown](bill-by-cause.md) could not tell a detour round a bad relay from one that outlasts the fault. I guessed that the second kind was large, since a link's probation lasts up to 4 s.

`bill_bench` now sorts each generation by its session's best advised plan: whether a relay of that plan is faulty as the generation leaves, or was within 1 s or 5 s.

## Where the dollars go

Shares of three copies, for 20 s of `close-hostile` on virtual time, with the attacker free. The 6 Gbit/s column is one run, and the shares of traffic are its own. Rows are rounded.

| Cause | 6 Gbit/s, seed 7105 | 1 Gbit/s, seeds 7101 to 7103 | Can it go? |
|---|---|---|---|
| The optimum, with no faults | 0.4586 | 0.4571 to 0.4606 | No |
| Packets' headers, and links' acknowledgements | 0.0138 | 0.0148 to 0.0154 | About 0.009 is IP and UDP. The rest needs a new format |
| Coefficients, tags and frames' heads | 0.0005 | 0.0005 | No |
| Advised plans, over the optimum | 0.0029 | 0.0023 to 0.0025 | [0.002, for 11% more frames](mending-again.md#the-quiet-close) |
| Receipts and sessions' acknowledgements | 0.0004 | 0.0005 to 0.0006 | No |
| Plans, probes, traces and link state | 0.0015 | 0.0041 to 0.0048 | It hardly grows with the traffic |
| Detours in a fault, on mended plans: 23% of the traffic | 0.0069 | 0.0054 to 0.0098 | Little. A bank with fewer uplinks needs more surplus on each |
| Detours in a fault that lose recoding, on stripes or copies: 5% | 0.0035 | 0.0034 to 0.0046 | At most 0.002, if all cost what mended plans do |
| Detours that outlast their fault: 3% | 0.0011 | 0.0005 to 0.0010 | Half is in the first second, which tests need |
| A gateway's own plans with no fault, spills included | 0.0002 | 0 to 0.0001 | Nothing to win |
| Resends | 0.0040 | 0.0051 to 0.0055 | [Half, for longer stalls](mending-by-stake.md) |
| Top-ups | 0.0013 | 0.0018 to 0.0028 | They are the surplus at work |
| **The bill** | 0.4944 | 0.4968 to 0.5082 | |

So my guess was wrong: stale detours cost 0.001. "In a fault" counts every misbehaviour, so it includes any detour round one that does little harm.

Ideal links repair nothing. At the lab's 0.1% loss, repairs should add 0.0005, which I did not measure.

The lab's 0.504 is 0.010 above virtual time. One lab run on a busy machine, with a p99 of 17 s, billed 0.514. Its gateways put 0.0107 down to resends, and 0.0018 to control.
So resends were about a third of that run's distance from this table, and control none. The lab's report does not divide the rest, which is in the routes.

## What was tried

Each change alone, at 1 Gbit/s for 20 s, with one run for each seed. Cells are the bill and the p99 in ms.

| Seed | Unchanged | Mend at a quarter of the stake | Five rounds of detours in a mend, from two |
|---|---|---|---|
| 7101 | 0.5082, 639 | 0.5070, 682 | 0.5125, 696 |
| 7102 | 0.4968, 637 | 0.4914, 496 | 0.5008, 662 |
| 7103 | 0.4977, 545 | 0.4995, 641 | 0.4954, 516 |
| 7104 | 0.4971, 534 | 0.4915, 588 | |
| 7106 | 0.4988, 691 | 0.4997, 709 | |
| 7107 | 0.4977, 546 | 0.4925, 529 | |
| 7108 | 0.4944, 513 | 0.4965, 654 | |
| Mean | 0.4987, 586 | 0.4969, 614 | 0.002 dearer on its seeds |

**Neither was kept.** The lower stake (`kMendingWorthBytes` at 40,000) gained 0.0018 with a standard error of 0.0013, and its p99 was longer on five seeds of seven. The row that it aims at,
stripes and copies in a fault, fell only from 0.0037 to 0.0035. Virtual time also gives every mend under 20 ms, whatever it takes, which flatters both changes.

Resends vary most: 0.003 to 0.012 over these runs.

## What stands in the way

The first six rows come to 0.478, and the detours in a fault to 0.008 more even if all are mended. That leaves 0.004 for resends, top-ups and stale detours, which take 0.007 on virtual time and more in the lab.
Without a new format no one avoidable part is over about 0.002, and a change moves the attacker, which moves the bill by more than that. So 0.490 needs several small gains at once, measured against a recorded attack, and a machine with cores to spare.

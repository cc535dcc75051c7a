# What 0.6.0 gained and cost

All on one machine of 32 cores with an ext4 disk, in turn with 0.5.0. [The figures](../docs/figures.md) have the gains.

## The hostile close is slower

| Seed | p99, s: 0.5.0, 0.6.0 | Longest stall, s | Of three copies | CPU-s a GB |
|---|---|---|---|---|
| 11111 | 1.60, 1.84 | 2.0, 2.5 | 0.507, 0.506 | 32.0, 32.9 |
| 11112 | 0.79, 2.36 | 1.6, 2.5 | 0.497, 0.503 | 32.2, 34.3 |
| 11113 | 2.14, 2.97 | 3.2, 3.1 | 0.504, 0.504 | 31.4, 31.9 |
| 11102, before the last two fixes | 1.15, 1.73 | 2.4, 2.6 | 0.502, 0.506 | 31.4, 32.4 |
| 11101, the same, beside compilers | 30.9, 14.9 | 19.0, 16.0 | 0.512, 0.511 | 27.4, 32.0 |
| 11112, for 12 s | 0.83, 1.08 | 3.4, 1.7 | 0.495, 0.508 | 32.9, 33.3 |

The close nearly fills the machine, so its p99 magnifies small costs. The same program of 0.5.0 had given 0.69 to 0.84 s on another such machine. But 0.6.0 lost every pair that had the machine to itself.

We first blamed the redo log, which can only cost on stores in memory. In the last pair the gateways took 136 CPU-s against 133, so it is not much. That pair resent 938 generations against 474.
`waits_bench` has no stores or processors, and shows a loss too, so some of it is in the protocol. These are means of ten seeds of the hostile close, at 600 Mbit/s for 15 s:

| | p99, ms | Worst p99 | Resent | Frames | Bill |
|---|---|---|---|---|---|
| 0.5.0 | 541 | 596 | 53 | 439,000 | 0.4758 |
| 0.6.0 | 603 | 773 | 57 | 481,000 | 0.4772 |
| With no [budget for tests](whole-carriers.md), and no wait for reports | 675 | 1,561 | 63 | 495,000 | 0.4781 |

So our second guess, the budget, was wrong too. What is left is the [stricter rounds and the new verdict](verdict.md), which mend wrong answers. They have not been timed one by one.

## Workers do not yet help `clearing`

One run, with the default workers, had every receipt, a p99 of 11.4 s and a stall of 11.9 s. Release 0.4.1 had given 5.3 to 12.9 s. The nodes and the lab took 28 of the 32 cores, 17 of them for gateways.
Its slowest stripes spent 3 to 7 s on one link between two relays. That has not been followed up.

# What the fixes of 0.3.0 cost

The commit before them, `348509d`, and `bd87645` ran in turn, three times each, on a machine of 32 AMD EPYC cores that ran nothing else.
The runs were `relaymesh lab run` of hostile `close` at 3 Gbit/s for 15 s, in memory, and `bench/gateway/files.py --files 5000`, on disk.
Every lab run acknowledged all 16,325 batches, with no violation. A cell is the median, and the range.

| | Before | After |
|---|---|---|
| p50 to a receipt, ms | 107 (106 to 108) | 113 (113 to 114) |
| p99, ms | 508 (482 to 1,657) | 535 (491 to 765) |
| Bill, of three copies | 0.490 (0.486 to 0.494) | 0.488 (0.488 to 0.490) |
| Bill, over the optimum | 1.072 (1.064 to 1.079) | 1.068 (1.067 to 1.071) |
| Files a second each way, by hot folders | 1,814 (1,784 to 2,251) | 1,571 (1,548 to 1,727) |
| Files a second, by `receive` | 3,667 | 3,217 |

The likely causes are the sender's commit before each receipt, and the note that is made for each file. They were not measured apart.
The lab's stores were in memory, so that commit costs more on a disk than this shows.

## The second journal, denials that ask the peer, and idle sessions' checks

`46ddf1d` and `1aebdc2` ran in turn on such a machine, with seeds 911 to 913 and traces of 15 s. Every lab run passed, with every batch acknowledged. The fixes were not measured apart.

| | Before | After |
|---|---|---|
| Hostile `close`, 3 Gbit/s: p99, ms | 563 (531 to 776) | 701 (574 to 820) |
| Its bill, of three copies | 0.492 (0.489 to 0.499) | 0.493 (0.489 to 0.501) |
| At 6 Gbit/s: p99, s | 7.7 (7.4 to 8.2) | 7.4 (6.3 to 9.4) |
| Its bill | 0.510 (0.510 to 0.520) | 0.514 (0.511 to 0.521) |
| `small`, with stores on disk: p50, ms | 44 (38 to 44) | 43 (40 to 45) |
| Files a second each way, by hot folders | 1,813 (1,807 to 1,901) | 1,657 (1,582 to 1,795) |
| Files a second, by `send` | 3,887 (3,322 to 3,907) | 3,374 (3,003 to 3,612) |
| Files a second, by `receive` | 3,360 (3,310 to 3,456) | 2,878 (2,660 to 3,160) |

## Against 0.2.0

Hostile `close` at 6 Gbit/s, in memory, with `1fbb815` and `0456552` in turn on seeds 901 to 905. Every batch was acknowledged, and no honest relay was named.
One run of the later build had [a thin generation](bugs/thin-at-the-close.md). The bill is in socket bytes, since 0.2.0 counts no others.

| | 0.2.0 | `0456552` |
|---|---|---|
| Carried, Gbit/s | 5.93 (5.85 to 6.05) | 5.80 (5.52 to 5.88) |
| p99, s | 0.49 (0.35 to 4.3) | 2.7 (1.8 to 8.1) |
| Longest stall, s | 1.1 (1.0 to 1.4) | 6.2 (4.0 to 7.2) |
| Bill, of three copies | 0.492 (0.490 to 0.497) | 0.486 (0.483 to 0.506) |

## Links that keep what they hold

Hostile `close` at 6 Gbit/s for 15 s, in memory, with `97de52a` and `70f35ee` in turn on such a machine. The later one has other fixes too, which were not measured apart.
Each cell is before, and after. The rate runs to the last receipt. Seeds from 926 ran on a busier host, and the later run of 926 waited 111 s for its processors.

| Seed | Gbit/s | Bill, of three copies | p99, s | Longest stall, s |
|---|---|---|---|---|
| 921 | 4.62, 4.71 | 0.518, 0.504 | 10.6, 2.2 | 7.0, 4.2 |
| 922 | 5.02, 5.10 | 0.515, 0.509 | 4.4, 3.6 | 5.9, 6.8 |
| 923 | 4.98, 4.67 | 0.525, 0.520 | 4.0, 4.5 | 6.0, 6.9 |
| 924 | 5.01, 4.40 | 0.517, 0.513 | 4.9, 6.5 | 6.1, 6.8 |
| 925 | 4.83, 4.71 | 0.509, 0.509 | 3.2, 5.3 | 4.5, 7.0 |
| 926 | 4.23, 3.61 | 0.525, 0.516 | 12.0, 14.9 | 9.5, 6.6 |
| 927 | 4.66, 4.21 | 0.522, 0.514 | 9.4, 7.5 | 4.9, 11.8 |
| 928 | 4.55, 4.69 | 0.516, 0.511 | 8.9, 10.2 | 12.9, 10.6 |
| 929 | 4.88, 4.42 | 0.516, 0.523 | 7.2, 12.1 | 6.7, 8.5 |
| 930 | 4.77, 4.61 | 0.527, 0.529 | 10.8, 9.9 | 8.4, 5.0 |
| 931 | 4.55, 4.79 | 0.526, 0.516 | 11.8, 9.6 | 5.1, 8.4 |
| 932 | 4.59, 5.01 | 0.518, 0.515 | 9.0, 8.1 | 4.9, 6.5 |
| 933 | 5.22, 5.26 | 0.518, 0.517 | 8.0, 7.6 | 4.7, 6.9 |
| 934 | 5.16, 5.33 | 0.515, 0.515 | 2.6, 2.7 | 5.1, 3.7 |
| 935 | 4.59, 4.74 | 0.509, 0.512 | 6.9, 6.8 | 11.2, 3.4 |
| **Median** | 4.77, 4.71 | 0.518, 0.515 | 8.0, 7.5 | 6.0, 6.8 |

All 30 runs passed, with every batch acknowledged, no thin generation and no honest relay named. So they show no cost beyond the spread, and cannot show that thin generations have become rarer.
The stalls are no shorter, so the crawling link was not their main cause. One run of each build closed a link for want of repairs, and two of the later one replaced a link. Whether an attacker was at either end was not recorded.

On four cores of a machine at a load of 400, `close` at 3 Gbit/s carried 15 Mbit/s, and failed. Its links moved 807 times. Once the mesh was up none was replaced, and one closed after 30 s of silence.
No honest relay was named, but 80 generations were thin, and the lab gave up reading two batches that had receipts, which it calls lost.

## Batches that wait for a test of the cut, and the rest of 0.3.1

The same runs, with `97de52a` and `6d8ed91` in turn. The fixes were not measured apart. All ten passed, with every batch acknowledged, no thin generation and no honest relay named.

| Seed | Gbit/s | Bill, of three copies | p99, s | Longest stall, s |
|---|---|---|---|---|
| 941 | 4.68, 4.88 | 0.520, 0.505 | 9.6, 5.9 | 8.0, 9.9 |
| 942 | 5.18, 5.07 | 0.513, 0.499 | 6.1, 2.6 | 6.9, 10.2 |
| 943 | 5.53, 4.90 | 0.522, 0.515 | 3.6, 5.9 | 5.1, 4.4 |
| 944 | 5.57, 5.65 | 0.500, 0.506 | 2.3, 1.9 | 4.1, 2.9 |
| 945 | 5.52, 5.40 | 0.510, 0.503 | 3.0, 2.5 | 6.8, 4.9 |
| **Median** | 5.52, 5.07 | 0.513, 0.505 | 3.6, 2.6 | 6.8, 4.9 |

The median rate is 8% lower, which is within the spread of either build.

## The fixes of 0.3.2

The same runs, with `cbd5997` and `2841153` in turn, and `bench/gateway/files.py --files 5000` after each. The fixes were not measured apart. All ten passed, with every batch acknowledged, no thin generation and no honest relay named.

| Seed | Gbit/s | Bill, of three copies | p99, s | Longest stall, s | Files a second, by hot folders |
|---|---|---|---|---|---|
| 951 | 4.75, 5.34 | 0.525, 0.518 | 11.4, 9.0 | 11.6, 9.4 | 1,759, 1,592 |
| 952 | 5.25, 5.32 | 0.516, 0.518 | 10.1, 10.9 | 7.3, 8.2 | 1,738, 1,390 |
| 953 | 5.14, 4.90 | 0.516, 0.519 | 10.5, 11.2 | 5.2, 9.6 | 1,382, 1,340 |
| 954 | 5.82, 5.68 | 0.504, 0.516 | 7.8, 5.0 | 5.3, 6.4 | 1,434, 1,442 |
| 955 | 5.65, 5.94 | 0.517, 0.508 | 7.6, 2.3 | 6.6, 5.3 | 1,629, 1,550 |
| **Median** | 5.25, 5.34 | 0.516, 0.518 | 10.1, 9.0 | 6.6, 8.2 | 1,629, 1,442 |

The hot folders' median is 11% lower, and they now write the cursor once more. That and the longer stalls are within the spread.

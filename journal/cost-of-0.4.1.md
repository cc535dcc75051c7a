# What the fixes of 0.4.1 cost

0.4.0 is 76091a7. Each pair ran in turn, on the same seeds.

## The hostile close

At 6 Gbit/s with stores in memory, on a quiet 32-core machine. 0.4.1 is cfa4fa0, on seeds 9441 to 9443. All six passed, with no thin generation.

| | p99, s | Longest stall, s | Of three copies | CPU-s/GB |
|---|---|---|---|---|
| 0.4.0 | 0.85, 1.53, 1.22 | 1.5, 3.6, 2.9 | 0.501, 0.511, 0.503 | 31.2, 32.6, 31.4 |
| 0.4.1 | 1.06, 0.86, 0.90 | 2.7, 2.2, 2.0 | 0.499, 0.499, 0.498 | 31.7, 31.5, 31.1 |

Three earlier seeds each stalled 0.8 s longer than 0.4.0. These do not repeat that.

A slower machine was overloaded by it. On eight seeds, d648af2 carried 4.4 to 5.8 Gbit/s, with stalls of 4 to 19 s, and passed all. 0.4.0 carried 4.3 to 5.6, with stalls of 5 to 15 s, and failed one.

## On a disk

On the slower machine, where 0.4.1 is aff4edc. [The figures](../docs/figures.md#one-gateway) have the commands.

| | 0.4.0 | 0.4.1 |
|---|---|---|
| One client's `PUT`s a second, one after another | 1,166, 1,222, 1,364 | 763, 740, 718 |
| One client's batches a second, 1,000 in a request | 40,729, 44,405, 43,222 | 39,207, 41,414, 36,322 |
| `send` of 5,000 small files, s | 0.47, 0.56, 0.47 | 0.77, 0.74, 0.83 |
| `receive` of them, s | 1.16, 1.19, 1.29 | 4.11, 4.32, 3.96 |
| The hostile close at 3 Gbit/s for 15 s: p99, s | 0.69, 0.76, 0.78 | 0.94, 0.71, 16.2 |

A commit now syncs three files, and `receive` syncs before each path. The cost to `send` was not traced.
In the turn with the p99 of 16 s, the processors waited 308 s for the host, against 4 to 25 s in the others. It passed, and was not repeated.
Each bug's file has its own costs.

# A regression that was the machine's memory

## The problem

The hostile close at 6 Gbit/s had a p99 of 0.9 and 0.7 s at 688e650, and 6.8 and 7.2 s at 24f3e2d on the same two seeds. A third seed, 9401, took 13 to 29 s on every build. I suspected three commits, and began to bisect.

| p99, s, on a quiet machine | Seed 9405 | Seed 9406 |
|---|---|---|
| 688e650 | 1.7 | 3.6 |
| 74c607d | 4.8 | 2.5 |
| 1627764 | 6.2, 9.7, 1.3 | 7.3, 1.1 |

One build spans the whole range on one seed, so these runs can show no regression. A timeline did show that the kernel took 6 cores in a good second and 10 to 13 in a bad one.

## The cause

The virtual machine gives free memory back to its host, and gets each page again at first use. Writing to 48 GB took 386 CPU-s the first time, and 9 straight afterwards.
A run of the close takes about 800 CPU-s, and comes to hold 17 GB of stores and 12 GB of heaps. So its result depended on how much of that the run before had left warm.
[An earlier profile](relay-cpu.md) had noted this of a machine's first run. I had not seen that it returns within seconds.

## Options

| Seed 9401, one run each | p99, s | Longest stall, s | CPU-s/GB |
|---|---|---|---|
| As it was | 15.6 | 12.2 | 38.0 |
| The busiest relays get the gateways' priority | 16.6 | 11.8 | 36.9 |
| Every node's priority follows its declared traffic | 12.3 | 11.8 | 37.8 |
| **The memory is touched first** | 0.86 | 2.0 | 33.3 |

I had expected the priorities to help, since the largest bank's relays ran for a fifth of the time and waited for the rest. They only moved the wait to others.

Smaller segments would need less memory, but [only with the lab's short retention](one-sync.md). So `lab run` now touches memory before it starts. **This gain is the lab's alone.**
A comparison with an earlier release must warm the memory for that one too.

The cold runs did show a fault of the product: [stalls that outlasted their cause](stragglers-on-credit.md).

# A full machine: where the close's processor time goes

The aim was to take gateways from 14 CPU-s a GB to 0.6 of that. **It is missed.** No change here makes a byte's path cheaper. [Cold relays](cold-relays.md) and [the gateway's throughput](gateway-throughput.md) have the earlier trials.

## The count

The first column is a quiet mesh of 6 banks and 75 relays at 700 Mbit/s on four Zen 5 cores, where each process is about as busy as in the close. It took 12.7 CPU-s/GB for both gateways of a byte.
The second is the hostile close at full size on a virtual machine of 32 cores. Both are from `perf` with frame pointers, with stores on tmpfs.

| Gateways | Quiet, % | Full size, % | Floor, CPU-s/GB |
|---|---|---|---|
| SHA-256, once at each end | 14 | 8 | 1.44, at 0.72 for one stream |
| Tags, coding, and both ciphers | 10 | 10 | 1.0 |
| Writing to the store | 9 | 7 | 0.25, for two copies |
| Fresh pages for the store | 0 | 15 | None |
| The links' and HTTP's sockets | 15 | 11 | 0.4, for their copies |
| Ed25519, about 250 µs a batch | 6 | 4 | 0.3, for one signature and check |
| Sleeping, and waking other threads | 7 | About 6 | |
| Looking whether the store's files are in place, ten calls a commit | 2 | Under 1 | |
| The LP, at the lowest priority | 0 | 4 | |
| All else, with no function over 1.2% | 37 | 34 | |
| In all | | | 3.4 |

The floors for copies and coding are the times of their innermost loops in the quiet profile. So a gateway takes four times its floor, and most of the rest is paid for each batch and not for each byte: about 3 ms, where a hot gateway takes 0.08.
Of that, a change of threads is under a tenth, even if none were left. A relay's profile is as it was: 12% for the cipher, 13% for the kernel's copies and clearing, and 1.9 CPU-s/GB for a hop against a floor of 0.8.

## In the product

A close that was starved, with 640 processes on four cores, spent over 60% of its gateways' time on reviewing sessions and choosing routes for traces. Over a tenth was `within_reach`, which walked all 10,000 links with two look-ups in a tree for each.
It now goes only as far as it must. In the full-size runs the p99 of a re-plan fell from 377, 678 and 206 ms to 85, 54 and 94, though that build had other changes too.

## In the lab alone

**Touched memory was cold again.** The lab [touches memory](fresh-memory.md) before a run, and then took 10 s to start the mesh. By then the host had most of it back:

| Writing to 3 GB | CPU-s/GB |
|---|---|
| First | 2.30 |
| Again at once | 0.03 |
| After 3, 10 and 20 s | 0.34, 1.59, 2.21 |

The close takes about 30 GB of fresh pages, so that is up to 70 of its 900 CPU-s. The lab now holds the memory, and frees it as fast as the run takes other memory.
The gain at full size is not measured: the machine that compared the builds keeps its memory. There, nodes took 41.0, 42.2 and 40.7 CPU-s/GB with all of these changes, against 42.0, 42.1 and 41.3.

**Priorities by load: not kept.** On a full machine, the largest bank's uplinks run for a fifth of the time and wait for a processor for most of the rest, since each has the same weight as 600 cold relays. I expected weights that follow declared traffic to remove the long tail.
These are single runs of the hostile close for 15 s, on two seeds.

| | p99, s | p50, ms | Bill over the optimum | The busiest relay waits, % |
|---|---|---|---|---|
| As it is | 15.6, 5.3 | 402, 236 | 1.142, 1.108 | 76, 67 |
| Niceness by declared traffic | 5.0, 4.3 | 403, 277 | 1.145, 1.120 | 37, 30 |
| And relays may use every core | 4.4, 6.7 | 376, 254 | 1.156, 1.128 | 28, 25 |
| And a quarter of the cores is for busy nodes only | 12.9, 11.9 | 425, 296 | 1.131, 1.128 | 22, 22 |

The wait moves to the cold relays, and the bill rises with it. Sessions still stalled for 11 s where the busiest nodes waited least, mostly on their windows, so the tail is not for want of their processors. The second row may be worth more seeds.

## What stands in the way

- The work for each batch is flat and cold. Only fewer commits, signatures and control frames for each batch would cut it, and each of those costs a wait.
- SHA-256 and the signatures are what a receipt is made of.
- Not built, since each is worth about 1% of a gateway: fewer looks at the store's files, and a cheaper hand-over to the disk's threads.

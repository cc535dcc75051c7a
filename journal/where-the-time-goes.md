# Where the main job's time goes

The hostile close at full size: 40 banks, 600 relays and 6 Gbit/s for 30 s, with 1,500-byte packets and 0.1% loss. All 640 processes ran on one machine of 32 AMD EPYC cores, since [no test network could carry its largest bank](many-machines.md#the-test-network).
A "machine" below is a bank's gateway. Every figure is from the lab's `time_spent`, for 0.7.0 at 8e5b86b7, on seeds 13501 to 13505: the median, and the worst in brackets.

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| The last receipt | 30.66 (31.76) s | 30.22 s | The last due time, and that batch's least wait |
| Half, 90% and all of the banks had sent their last symbols | 30.05, 30.17, 30.38 (31.78) s | 30.0 s | |
| Half, 90% and all had their last receipt | 30.17, 30.33, 30.66 (31.76) s | | So the long tail is 0.3 (1.4) s |
| The typical batch | 136 (157) ms | 74 ms | The quickest route's round trip, and the session's bytes in order at the narrower bank's rate |
| The 99th percentile | 1,091 (2,347) ms | 230 ms | The same. A loss that z does not cover needs a second round trip, so about 460 ms |
| The slowest 1%, on average | 1,552 (3,247) ms | 106 ms | |
| Processor time | 33.9 (34.9) CPU-s a GB | About 9 | [3.4 for gateways, and 0.8 for each of about 7 relays' hops](full-machine.md) |
| The bill | 0.500 (0.508) of three copies | 0.472 | [The optimum, and packets' headers](bill-by-fault.md) |

| During the trace, in cores of 32 | Computing | Sending, in the kernel | Storing, in memory | Ready, but queued for a core |
|---|---|---|---|---|
| 600 relays | 8.2 | 5.1 | 0 | 47 |
| 40 gateways | 7.5 | 2.2 | 1.3 | 9 |
| The busiest relay's thread | 21% in all | | | 40% |
| The largest bank's busiest thread | 57% in all | | | 25% |

The kernel's own count had the machine 73% busy, and its sampling misses some short runs. Otherwise a node waits for a packet or a timer.

| What a batch waited for | All batches | The slowest 1% |
|---|---|---|
| The way there and back (`in_flight`) | 68% | 36% |
| Its upload, its receipt, or the lab's next look, which is up to 100 ms away | 18% | 0% |
| The session's window | 4% (17%) | 34% (60%) |
| Its pace | 5% | 12% |
| The receiver's credit | 3% | 5% |
| The lease on its routes (`cut`) | 0% | 0% (15%) |
| Share whose plans met more than z faults | 12% | 98% |
| Share from the largest bank | 20% | 85% |

**Why the last were last: a fault.** The attacker follows the largest session, and so takes that bank's relays one after another. Its other sessions then meet more faults than their z, and resend.
The two slow seeds waited mostly for a session's window, which stays full until a lost generation is resent. No run's longest stall was mainly a wait for the lease, which had lasted 4.3 s before [a stale round was replaced](rounds-of-probes.md).

So the typical batch is within twice its limit, and the 99th percentile is 2.4 times that of a batch that must be resent. Processor time is 3.8 times its floor, with a flat profile.

## On a machine that it fills

The same on 32 threads of Zen 3, for 0.7.0 and after [the work on processor time](less-work-under-attack.md), in turn. These are the medians of seeds 22001 to 22004, with the worst in brackets.

| | 0.7.0 | Now | The limit, counted as above |
|---|---|---|---|
| Half, 90% and all of the banks had their last receipt, s | 30.3, 30.7, 33.8 (35.3) | 30.2, 30.6, 32.8 (34.1) | 30.2 |
| The typical batch, ms | 257 (362) | 244 (287) | 72 |
| The 99th percentile, s | 11.0 (17.8) | 5.8 (12.9) | 0.23, or 0.46 with a resend |
| Processor time, CPU-s a GB | 40.2 (41.1) | 39.8 (40.5) | About 9 |
| Relays' cores: computing, sending, queued for a core | 9.7, 5.5, 97 | 9.7, 5.8, 95 | |
| Gateways' cores: computing, sending, storing, queued | 9.3, 2.3, 1.1, 21 | 8.9, 2.4, 1.1, 20 | |
| The busiest relay's thread: ran, queued | 20%, 67% | 22%, 67% | |
| The largest bank's busiest thread: ran, queued | 48%, 42% | 52%, 41% | |
| The slowest 1%: waits for the session's window | 78% | 59% | |
| Their share from the largest bank | 100% | 98% | |

**Why the last were last: the machine was busy, and they had the most work.** It ran for 88 to 92% of the time, and shares itself equally among threads. So the largest bank's loop and its uplinks get less than they need, just when the attack has closed its other uplinks.

## Against earlier builds

Every run below passed, with no thin generation. First against 0.4.1, in turn on that machine:

| Seed | p99, s: 0.4.1, 0.7.0 | Longest stall, s | Of three copies |
|---|---|---|---|
| 13501 | 1.49, 1.08 | 2.9, 1.7 | 0.510, 0.495 |
| 13502 | 1.16, 2.35 | 1.8, 4.2 | 0.499, 0.507 |
| 13503 | 0.91, 1.09 | 1.9, 3.3 | 0.494, 0.500 |
| 13504 | 0.86, 1.88 | 1.5, 3.1 | 0.493, 0.508 |
| 13505 | 1.34, 1.02 | 4.2, 2.8 | 0.504, 0.497 |

**With incompressible batches, three releases have not made the main job cheaper or faster.** The mean bill is 0.500 against 0.501, and the mean p99 is 1.15 s against 1.48. The gain is for XML, which costs 0.133.

A build that [left limping relays](limping-nodes.md), b1aed31c, had a mean bill of 0.5105 over six seeds, against 0.503 for 0.6.0. Its p99s were 0.9, 0.8, 1.2, 6.9, 1.1 and 2.7 s, against 1.0, 3.6, 3.4, 3.7, 1.2 and 1.6.
We first wrote down only the first three seeds, and took them for a gain. Three seeds are too few for this workload.

With that rule deleted, cda0aa76 ran in turn with 0.6.0 on a slower machine that the close overloads, on four seeds. The bills were 0.511 to 0.522 against 0.510 to 0.524, and the p99s 14 to 32 s against 18 to 27.

## Pushed past its limit

These are of 0.6.0.

| Machine | p99, s | Waiting: the session's window, the gateway's | Verdict |
|---|---|---|---|
| This one, with a profiler running | 16.7 | Not measured | Passed |
| Another of 32 cores, of which the hypervisor took 3.7 | 27.3 | 55%, 24% | Passed |
| It took 12.3 | 53.9 | 36%, 43% | **Failed:** two wrong refusals |
| It took 15.4 | 87.1 | 17%, 46% | **Failed:** 27,198 batches had no receipt in 90 s |

With a tenth fewer cores the machines are busy, so each needs less to do. [On many machines](many-machines.md) they mostly waited, for a few slow ones.

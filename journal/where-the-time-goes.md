# Where the main job's time goes

The hostile close at full size: 40 banks, 600 relays and 6 Gbit/s for 30 s, with 1,500-byte packets and 0.1% loss. All 640 processes ran on one machine of 32 AMD EPYC cores, since [no test network could carry its largest bank](many-machines.md#the-test-network).
A "machine" below is a bank's gateway. Every figure is from the lab's `time_spent`, for 0.7.0 on seeds 12402 to 12404: the median, and the worst in brackets.

| | Measured | The limit | How the limit is counted |
|---|---|---|---|
| The last receipt | 30.76 (31.14) s | 30.23 s | The last due time, and that batch's least wait |
| Half, 90% and all of the banks had sent their last symbols | 30.06, 30.22, 30.84 (31.11) s | 30.0 s | |
| Half, 90% and all had their last receipt | 30.17, 30.39, 30.76 (31.14) s | | So the long tail is 0.4 (0.8) s |
| The typical batch | 127 (130) ms | 72 ms | The quickest route's round trip, and the session's bytes in order at the narrower bank's rate |
| The 99th percentile | 870 (1,156) ms | 230 ms | The same. A loss that z does not cover needs a second round trip, so about 460 ms |
| The slowest 1%, on average | 1,378 (2,075) ms | 132 ms | |
| Processor time | 32.3 (32.7) CPU-s a GB | About 9 | [3.4 for gateways, and 0.8 for each of about 7 relays' hops](full-machine.md) |
| The bill | 0.505 (0.505) of three copies | 0.472 | [The optimum, and packets' headers](bill-by-fault.md) |

| During the trace, in cores of 32 | Computing | Sending, in the kernel | Storing, in memory | Ready, but queued for a core |
|---|---|---|---|---|
| 600 relays | 8.0 | 4.9 | 0 | 40 |
| 40 gateways | 7.3 | 2.1 | 1.2 | 7 |
| The busiest relay's thread | 21% in all | | | 34% |
| The largest bank's busiest thread | 59% in all | | | 21% |

The kernel's own count had the machine 67% busy, and its sampling misses some short runs. Otherwise a node waits for a packet or a timer.

| What a batch waited for | All batches | The slowest 1% |
|---|---|---|
| The way there and back (`in_flight`) | 70% | 50% |
| Its upload, its receipt, or the lab's next look, which is up to 100 ms away | 19% | 1% |
| The session's window | 2% | 21% |
| Its pace | 5% | 8% |
| The receiver's credit | 2% | 6% |
| The lease on its routes (`cut`) | 1% | 9% (20%) |
| Share whose plans met more than z faults | 10% | 93% |
| Share from the largest bank | 20% | 65% |

**Why the last were last: a fault.** The attacker follows the largest session, and so takes that bank's relays one after another. Its other sessions then meet more faults than their z, and resend.
The two longest stalls, of 4.6 and 5.0 s, were 4.3 s of waiting for the lease after a run of `stall` attacks. That is new since [the lease is renewed only by probes after trouble](route-lease.md), and has not been traced.

So the typical batch is within twice its limit, and the 99th percentile within twice that of a batch that must be resent. Processor time is 3.6 times its floor, with a flat profile.

## Against 0.6.0

In turn on that machine. Every run passed, with no thin generation. The lab of 0.7.0 also [keeps its memory warm for longer](full-machine.md), and that gain was not measured apart.

| Seed | p99, s: 0.6.0, 0.7.0 | Longest stall, s | Of three copies |
|---|---|---|---|
| 12402 | 1.01, 0.87 | 2.6, 1.4 | 0.499, 0.505 |
| 12403 | 3.62, 0.83 | 2.7, 4.6 | 0.501, 0.501 |
| 12404 | 3.36, 1.16 | 3.5, 5.0 | 0.498, 0.505 |
| 12401, where only 0.7.0 ran beside compilers | 1.57, 4.92 | 5.2, 3.4 | 0.504, 0.528 |

The p99 fell, the bill rose by about 0.004, and the longest stall did not improve. Just before [sessions began to leave limping relays](limping-nodes.md), seeds 12403 and 12404 gave 2.04 and 0.78 s, stalls of 2.6 and 1.8 s, and 0.501 and 0.491.
So that change may be what costs the bill, but two seeds cannot say.

## Pushed past its limit

These are of 0.6.0.

| Machine | p99, s | Waiting: the session's window, the gateway's | Verdict |
|---|---|---|---|
| This one, with a profiler running | 16.7 | Not measured | Passed |
| Another of 32 cores, of which the hypervisor took 3.7 | 27.3 | 55%, 24% | Passed |
| It took 12.3 | 53.9 | 36%, 43% | **Failed:** two wrong refusals |
| It took 15.4 | 87.1 | 17%, 46% | **Failed:** 27,198 batches had no receipt in 90 s |

With a tenth fewer cores the machines are busy, so each needs less to do. [On many machines](many-machines.md) they mostly waited, for a few slow ones.

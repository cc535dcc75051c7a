# On many machines

On one machine the main job's 640 processes fill 32 cores, so its p99 shows that machine as much as the product. Processors that are a quarter slower take it from 0.9 s to 8.

## The questions

1. What are the main job's p99 and stall when no node waits for a processor? What is left is the protocol's own.
2. Does hostile `spread` hold 24 Gbit/s on 1,000 relays, with a p99 under 1 s? Its links carry about 200 Gbit/s, which is over four times what one machine can. Measure the bare network first, and start at 12.
3. Does a clearing house keep its promises when it loses a data centre at its peak? That needs members with their own machines and disks, and real power cuts.

## The test network

Rented virtual machines with AMD EPYC cores, whose traffic goes through tunnels that use those cores. The hypervisor took 10% of the median machine's processor time, 40% of one in ten, and up to 66%, and mostly under load.
Which machines lost most changed from run to run (a correlation of 0.48).

Bare UDP, with all of 250 machines sending to eight others at once. Mbit/s received by each:

| Packets | Offered | Median | One in ten | Least |
|---|---|---|---|---|
| 1,500 bytes | 400 | 399 | 393 | 383 |
| 1,500 bytes | 1,000 | 865 | 750 | 408 |
| 58 kB | 1,000 | 993 | 916 | 745 |
| 58 kB | 2,000 | 1,660 | 1,147 | 528 |

More cores carried no more. The main job's largest bank needs about 1.8 Gbit/s each way, so **this network cannot carry the main job at full size**, and it ran at half.

## The first answers: release 0.6.0

Each row is one run of 30 s. The 250 machines had 640 cores: 40 with four, 60 with three and 150 with two. Banks then waited 15 s more, or 25 s at 24 Gbit/s. No batch was wrong, doubled or out of order in any.

| Hostile workload | Machines | Packets | Carried, Gbit/s | p50, p99, s | Least p99, s | Of three copies | Verdict |
|---|---|---|---|---|---|---|---|
| `close` at 3 | 100 | 1,500 bytes, 0.1% lost | 2.6 | 0.28, 23.4 | 0.23 | 0.555 | **Failed:** 653 of 32,342 batches had no receipt in time, 21 thin generations, 1.23 of the optimum |
| `close` at 3 | The 110 that had lost least | Large | 2.8 | 0.21, 14.4 | 0.23 | 0.542 | Passed |
| `spread` at 12 | 250 | Large | 10.4 | 0.38, 25.9 | 0.23 | 0.536 | **Failed:** 1,279 of 130,935, 54 thin, 1.72 |
| `spread` at 24 | 250 | Large | 13.0 | 3.3, 42.8 | 0.23 | 0.615 | **Failed:** 19,385 of 260,139, 45 thin, 1.32 |

**So it does not hold 24 Gbit/s here, or 12.** We expected to meet the network's limit. At 12 the mean machine carried 410 Mbit/s and the median one was 53% busy, so we met the product's.

| | `close` on the best 110 | `spread` at 12 | At 24 |
|---|---|---|---|
| Half, 90% and all of the banks had their last receipt, s | 30.5, 31.8, 39.7 | 39, 44, not in 45 | 53, not in 55 |
| Cores: the nodes' own code, kernel and tunnels, taken by the hypervisor, idle | 16, 50, 38, 161 | 62, 169, 102, 307 | 80, 212, 107, 241 |
| Of all waiting: the session's window, the gateway's | 40%, 10% | 34%, 24% | 45%, 40% |
| Batches whose plans met no fault | 59% | 81% | 74% |

The last were on machines that lost 40 to 60% of their time. Such a node *limps*: it answers, but carries far less than the map says. Two things then made a few slow machines everyone's problem.

- **Senders kept feeding a limping relay.** Stripes waited 22 to 44 s in one relay's queue, though their sessions had other routes.
- **A few slow sessions held their gateway's window.** One bank on a quiet machine sent 200 Mbit/s of about 500.

Our guess had been that separate machines would remove the cliff. They move it, from the sum of all processors to the slowest few. Question 1 is therefore still open: no run had machines that never waited.

The lab needed two changes. An attacker that follows a thinnest cut had acted only on the sender's host, which with 250 hosts means not at all. And relays that were named as the other hosts shut down had counted as wrongly named, which failed a rehearsal on six machines.

## A clearing house loses a site

Four members in two sites and a witness, each on its own machine and disk, with 10 ms between sites and 1,500-byte packets. The hub has 24 lone peers. Four have the history checker, and the rest `bench/gateway/peak.py`, at about 12,800 batches of 3 kB a second.
That is under half of the target's 30,000, since the clients await their receipts. One site was cut off and lost power, and came back 20 s later. Then the other was cut off for 20 s.

| | Pause in a session's receipts: median, worst |
|---|---|
| A site loses power | 1.1, 1.3 s |
| It returns | Under 0.8, 1.2 s |
| The other site, with etcd's leader, is cut off | 1.7, **2.6 s**. Ten of 36 sessions took over 2 s, and twelve paused again for 1 s |
| It returns | Under 0.8, 1.1 s |
| No fault | 0.12 s for a request, and up to 1.8 s |

**The checker passed** for all four peers, on 16,826 batches. The 2 s were missed for the cut. Most shards had a new owner 0.6 to 1.0 s after it, and the last at 1.7 s. We first put up to 0.7 s of the rest down to the client's wait for `/readyz`, but that wait runs beside the change of owner. [A later look](failover-time.md) found the opening of the stores.

- The load's client had a bug, which ended one of its ten processes and left two more watching one member fewer. The table has the nine that reported.
- A run before it, with only the checker on 12 peers, **failed** `true_acceptance` for the six whose clients shared one machine. That machine's clock was up to 30 ms behind, and the judge had assumed one clock. With an allowance of 30 ms the two records that we judged again passed. The checker's clients also pause for up to 1.7 s with no fault, so they cannot time a failover.

## After the first fixes

Another 250 machines of the same sizes, with the same workloads. Each build ran once, the newer first. It has the [links' recovery](link-outages.md) and [leaves relays that limp](limping-nodes.md). All four runs **failed** the lab's verdict.

| | `spread` at 12: before | After | `close` at 3, on 100 machines: before | After |
|---|---|---|---|---|
| Cores that the hypervisor took | 50 | 68 | 32 | 38 |
| Carried, Gbit/s | 11.1 | 11.5 | 2.1 | 2.2 |
| p50, p99, s | 0.21, 25.2 | 0.24, 16.8 | 0.36, 38.4 | 0.38, 34.8 |
| Batches with no receipt in 45 s | 2,302 | 1,115 | 7,671 | 5,810 |
| The mean wait of the others, s | 0.94 | 0.50 | 2.3 | 3.2 |
| Longest stall, s | 24.0 | 25.0 | 21.8 | 9.6 |
| Bill, of three copies of what had receipts | 0.509 | 0.522 | 0.541 | 0.657 |
| Thin generations, wrong refusals | 1, 14 | 8, 17 | 14, 57 | 19, 0 |

Fewer batches are caught, for more money, and the problem stands. On virtual time the same change took the p99 from 11 s to 0.8, so that model lacks something.
Stripes still waited 22 to 38 s in a relay's queue for its link to a bank, and in `spread` it was the same link in both builds. A starved host also drops packets, and [a path that freezes and loses a third](link-outages.md) slows a link for seconds. That is the next guess, and is untested.

## With links that outlast a freezing path

The question: was a link's collapse on a path that freezes what held stripes in a relay's queue for half a minute? Only starved machines have shown that wait.
If the guess is wrong, each link's `link_behind` lines should say what holds it.

The first run showed that delay, and not loss, cut the links' rates. The second question: does [a link that regains its rate after a pause](freezing-paths.md) bring the p99 near 1 s?

Two more sets of 250 machines of the same sizes ran hostile `spread`, with large packets and one seed, in the order of the columns. *Before* is the build of the last section's "After".
*One fix* has links that outlast a freeze, and no longer leaves relays that limp. *Both* also regains a link's rate after a pause. No batch was wrong, doubled or out of order in any run.

| At 12 Gbit/s | First set: one fix | Before | Second set: both | Before | Both |
|---|---|---|---|---|---|
| Cores that the hypervisor took, of 640 | 55 | 52 | 105 | 117 | 74 |
| Carried during the trace, Gbit/s | 11.4 | 11.2 | 10.8 | 10.9 | 11.6 |
| p50, p99, s | 0.28, 11.2 | 0.26, 22.2 | 0.35, 27.5 | 0.34, 18.9 | 0.26, 11.0 |
| Batches with no receipt in 45 s, of 130,492 | 0 | 944 | 2,630 | 1,377 | 0 |
| Longest stall, s | 18.4 | 29.3 | 16.9 | 23.1 | 12.7 |
| Bill, of three copies | 0.514 | 0.521 | 0.528 | 0.558 | 0.514 |
| Thin generations, wrong refusals | 0, 0 | 10, 0 | 3, 0 | 20, 20 | 0, 0 |
| The lab's verdict | Passed | **Failed** | **Failed** | **Failed** | Passed |

At 24 Gbit/s, with one fix, the first set carried 15.0 with a p99 of 34 s, and **failed**: 22,235 of 260,251 batches had no receipt in time, 35 generations were thin, 39 refusals were wrong, and the steady bill was 1.68 times the optimum.

These are the first passes of `spread` on this round's machines, and each new run had fewer thin generations and a shorter stall than the old one beside it. **The p99 is still 11 to 27 times the target,** and once it was worse than before.
The hypervisor's share varied twofold between runs, which hides any gain of the second fix.

| The last run | Measured | The limit |
|---|---|---|
| Half, 90% and all of the banks had their last receipt | 30.5, 32.1, 41.1 s | 30.2 s |
| The typical batch, and the 99th percentile | 256 ms, 11.0 s | 93 and 234 ms |
| Cores of 640: computing, sending, storing, taken by the hypervisor | 51, 34, 4, 74 | |
| Threads that were ready, but queued for a core | 135 | |
| What the slowest 1% waited for | The session's window 74%, the gateway's 16%, the pace 9% | |

**Why the last were last.** In both runs with both fixes, the largest bank sent most of the slowest 1%: 70% and 97%. It is the one that the attacker follows, and its busiest thread ran for 52% of the last run and queued for 29%.
Stripes also still waited 19 to 31 s in a relay's queue, and over nine in ten `link_behind` lines still blame the link's own rate control. So the guess was right only in part, and the limit met is still the product's.

**What to try next.** A relay's queue has no bound in time, so a stripe that is half a minute late still holds its session's window. And [a deep cut for loss on a jittery host](freezing-paths.md) still regrows slowly.

# Less work under attack

The aim was to take the hostile close to 0.7 of 0.7.0's processor time, and so off the cliff of a full machine. **It is missed: it takes 0.98.** `clearing` gained threefold, and `outages` a fifth.

## Questions for a machine of 32 cores

The main job does not fit on eight cores, so its load tests need a borrowed machine.

1. Where does the processor time of the hostile close go, at full size?
2. What does each change below gain there, by itself?

Profiles are from rented virtual machines, whose processors differed each time. Every comparison is from 32 threads of Zen 3 that ran nothing else, with the builds in turn.

## Against 0.7.0

Each cell has one run for each seed. On seeds 22001 and 22201 the host kept the processors waiting, and most for 0.7.0, which went first.

| Workload | Build | p99, s | Longest stall, s | Of three copies | CPU-s a GB |
|---|---|---|---|---|---|
| Hostile `close`, seeds 22001–4 | 0.7.0 | 17.8, 15.4, 3.4, 6.6 | 6.1, 8.7, 3.6, 7.0 | .513, .515, .511, .510 | 41.1, 39.9, 40.3, 40.0 |
| | Now | 12.9, 4.2, 2.5, 7.3 | 5.9, 5.8, 3.6, 5.4 | .516, .509, .507, .516 | 40.5, 38.1, 39.1, 40.3 |
| The same, 22301–6 | 0.7.0 | 7.7, 10.8, 6.8, 3.8, 11.5, 6.1 | 5.0, 6.7, 5.4, 4.4, 6.0, 7.2 | .509, .514, .510, .514, .507, .512 | 40.0, 41.4, 39.7, 40.3, 40.7, 40.6 |
| | Now | 7.7, 7.1, 6.8, 2.7, 4.4, 2.8 | 4.2, 4.8, 5.6, 3.0, 4.2, 3.2 | .510, .513, .510, .508, .509, .512 | 39.8, 40.1, 39.0, 39.0, 38.8, 39.7 |
| The same at 4 Gbit/s, 22201–3 | 0.7.0 | 2.06, 0.69, 0.71 | 5.5, 1.3, 1.7 | .510, .496, .498 | 51.1, 46.7, 48.6 |
| | Now | 0.69, 0.74, 0.72 | 1.4, 1.4, 1.5 | .494, .498, .497 | 46.1, 46.9, 47.4 |
| `outages`, 22201–3 | 0.7.0 | 5.57, 1.30, 1.14 | 7.0, 2.2, 3.3 | .532, .526, .525 | 59.5, 57.2, 54.7 |
| | Now | 1.56, 0.86, 0.98 | 4.0, 2.0, 1.9 | .531, .522, .523 | 56.9, 51.2, 51.7 |
| The same, 22401–3 | 0.7.0 | 1.40, 1.18, 1.07 | 3.1, 2.7, 2.8 | .527, .526, .529 | 55.7, 55.4, 55.8 |
| | Now | 0.98, 0.94, 1.22 | 2.5, 2.7, 2.2 | .526, .526, .530 | 51.9, 51.7, 55.0 |
| `clearing --patience 30`, 22201–3 | 0.7.0 | 32.6 (**failed**), 15.1, 19.7 | 20.9, 11.7, 12.4 | .565, .520, .536 | 176, 136, 140 |
| | Now | 12.5, 6.6, 5.0 | 13.4, 7.4, 5.4 | .515, .501, .501 | 131, 129, 122 |
| The same, 22401–3 | 0.7.0 | 31.2, 13.5, 19.2. **All failed** | 18.1, 10.7, 14.5 | .588, .527, .518 | 168, 137, 138 |
| | Now | 6.2, 6.0, 5.6 | 12.4, 8.3, 6.3 | .500, .502, .502 | 122, 123, 121 |

"Now" also has the fixes since 0.7.0, and [cheaper kernels](bytes-without-avx512.md). Over its ten seeds the hostile close's median p99 fell from 7.3 to 5.6 s, and its bill from 0.512 to 0.510, but the ranges overlap.

| Target | Median | Missed by | What stands in the way |
|---|---|---|---|
| 0.7 of the processor time | 0.98 | Nearly all of it | [A flat profile](#the-hostile-close) |
| A p99 of 1.5 s on a full machine | 5.6 s | Nearly four times | The same. The machine is 88 to 92% busy, and the largest bank's uplinks wait for it |
| 0.6 s with processors to spare | 0.72 s at 4 Gbit/s | A fifth | The slowest batches meet more than z faults, and are resent. On virtual time, with no wait for a processor, it is 0.67 s |
| A bill of 0.495 | 0.510, and 0.497 at 4 Gbit/s | 0.015, 0.002 | The full machine. On virtual time it is 0.488: the optimum 0.456, packets' headers 0.014, resends 0.007, and plans round faults 0.007 |
| `clearing`: 2.5 s, and every run passes | 6.1 s | 2.4 times, and one run of nine [was thin](bugs/clearing-thins-a-surplus-on-a-full-machine.md) | The machine is still 91 to 95% busy. On a Zen 5 that was 86 to 88% busy, the p99 was 3.3 to 3.8 s, and the slowest batches were those of the hub that is killed. It is down for 1 s, and then must start, shake hands, catch up and pass a round |
| `outages`: 1 s, and a stall of 2 s | 0.98 s, 2.3 s | The stall by a sixth. The worst run had 1.6 and 4.0 s | Not traced |
| `spread` on 250 machines: 2 s | Not run | | [Not reproduced on one machine](#starved-relays) |

## The hostile close

Shares of a Zen 3 machine at 4 Gbit/s, before any change. The nodes took 77%.

| | Relays, % | Gateways, % |
|---|---|---|
| The links' cipher, and the generations' | 6.6 | 2.2 |
| Tags and coding | 3.7 | 5.3 |
| SHA-256, signatures and MACs | 0.9 | 3.8 |
| The kernel: sending and receiving | 10.9 | 3.5 |
| The kernel: writing the store | 0 | 3.1 |
| The kernel: sleeping, waking and the rest | 4.3 | 3.2 |
| The planner | 0 | 2.8 |
| The lab's own parts in the node | 2.1 | 0.3 |
| All else, with no function over 1% | 14.0 | 10.3 |

I had expected the attack's searches and tests to be the prize. At full size they are about a sixth of the gateways' time, and so 7% of all.
Links carry 6.2 GB a second, which needs 97,000 sends of the most that the kernel takes at once, and relays make about 126,000. So fuller wake-ups have little left to gather.
An overloaded run was no dearer for each byte than one at 4 Gbit/s: 48 CPU-s a GB against 50.

On virtual time, 12 s of it with all nine attacks had 1.5 million frames:

| Symbols | Acknowledgements | Plans | Probes | Traces and replies | Watches and link state |
|---|---|---|---|---|---|
| 43% | 13% | 10% | 7% | 16% | 10% |

**Less control traffic: not kept.** `lean-control.patch`, beside this file, halves the links' brisk acknowledgements, watches a plan only after 16 generations, cuts the tests' budget to about an eighth, and mends at four times the stake.

| Seeds 22101–3 | p99, s | Of three copies | CPU-s a GB |
|---|---|---|---|
| Without | 11.7, 2.7, 4.3 | .516, .510, .509 | 40.3, 40.0, 40.0 |
| With | 12.4, 1.2, 1.6 | .516, .503, .508 | 40.4, 38.5, 39.0 |

That is 2% of the time, and may matter at the cliff's edge. But it always ran second, its parts were not timed apart, and each of them delays the finding of a failure or the return from one. Its build also lacked the two last changes for `clearing`, which do nothing on this map. No test was run with it.

**Not built.** A first relay need not check tags that come from their own maker over a sealed link: under 1%. A toll on each hop would save relays' time, but raises the bill.

## `clearing`

The hubs' workers were the suspects. The profile showed two workers in nearly every bank: 170 small banks each have 170 peers that seldom send, and the default gave a worker for each 64 peers.
Each worker keeps its own copy of the mesh's health, its own graphs and its own ration of searches, and a switch runs beside them.

| Each row adds to the one above. Seeds 22101–3 | p99, s | Of three copies | CPU-s a GB | Thin generations |
|---|---|---|---|---|
| Before | 32.7, 18.8, 16.4 | .574, .524, .517 | 172, 141, 137 | 10, 4, 0 |
| Health is weighed with fewer clock readings, copies and trees | 20.5, 19.0, 18.9 | .530, .535, .522 | 138, 141, 142 | 0, 0, 0 |
| **A peer that declares under 0.1 Mbit/s counts for that share of one** | 5.9, 10.8, 7.8 | .501, .520, .516 | 126, 129, 128 | 0, 2, 0 |
| Idle sessions wait out a closure that may be brief | 6.3, 5.6, 4.4 | .506, .508, .506 | 124, 125, 123 | 0, 1, 0 |

The second row shows no gain here. It was aimed at `outages`, where those functions took about a tenth of the gateways' time, and was not timed alone there.

The last row saves the searches of sessions that have nothing to send. At first they waited for every closure, and three tests of hubs failed: idle sessions must leave a dead relay, and refuse behind a broken cut, at once.
So they wait only if the link's ends see nothing wrong. The cost is that an idle session's status can be 3 s later, on a map of 300 banks.

**Still repeated by each of a hub's workers:** the lag that late answers show, at 3% of an overloaded hub, and the digest and graphs of the mesh's health.

## Starved relays

Twelve of the banks' uplinks were stopped for half of the time, in quiet `close` at 3 Gbit/s. With spells of 50 ms the p99 was 0.65 s, and with 400 ms it was 0.69. No stripe took over 1.5 s, and none was thin.
So a stopped process does not show the [half-minute queues](many-machines.md) of starved machines. Its kernel goes on stamping arrivals, so its links keep their rate. Nothing here changed those queues, and the 250 machines were not asked again.

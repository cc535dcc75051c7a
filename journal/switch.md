# The switch

A gateway's [workers](workers-and-the-log.md) each have an `Endpoint`, and relays must still see one process. This is how they share one set of links, and what they know of the mesh. [The manual](../docs/contributors/links.md#the-switch) has the result.

## Where frames wait

| Option | |
|---|---|
| Each worker keeps its fair queues, and may have a few milliseconds of a link's rate in the switch | The design on paper. Not built. A worker's control frames would wait behind its own symbols, each refill would cost two wake-ups, and a worker's long turn would leave its share unused |
| The queues behind a lock, which workers take | Not built. The links' loop would wait for workers, and the lab could not see frames between a worker and its links |
| **Workers hand every frame on at once, and the switch has the only queues** | Chosen. They are the same `LinkQueues` as with one worker, so fairness, rations and shedding are unchanged. Senders' windows already bound what waits. No worker is ever woken for room |

A frame carries a label with its session and its `Delivery`, whose two fields became atomic, since traces ask what became of a frame.

The paper design had no bound on arriving frames. Dropping them would break the rule that an honest node loses nothing, so the switch stops reading the link. That lets one stuck worker hold up the rest, and they would take the silence for dead relays.
So would a stall of the links' loop alone, which one loop could never have. The switch therefore says when it last stalled, and no trace or tick across that moment blames a first link.

The paper design had the switch learn boots from what workers send. A boot now leaves its worker's number as a remainder, which needs no table.

## Learning a failure once

The paper design posted what `Auditor::weigh` concludes. But reports, lateness and word from a bank also change `Health`, and some of those changes do not commute. A copy that ended with a link closed, while the lookout's had it open, would never have it tested.
So every piece of evidence is shared, under one lock, and a worker takes in what came before its own. Good news that touches no record is not shared, and that is nearly all of it.

| A hub with eight idle peers and one relay that flips bits, for 2 minutes of virtual time | One worker | Four |
|---|---|---|
| Bytes that it sends | 677 kB | 710 kB |
| Watches | 38 | 38 |

That is one run of `Workers.SendNoMoreProbesOrWatchesThanOne`. Four workers with a tester each were not built.

## Checks

- 664 seeds of the simulator passed with two or three workers in each gateway, 100 of them over real links and lossy packets.
- The protocol's tests were run once with three workers in every gateway of `StreamMesh` and `VirtualLab`. Two failed. One expects a wait of zero and got 369 µs. One expects a ratio of control bytes under 2.5 and got 2.6, and passes with two workers or four.
- A later run of 661 of them failed four. The wait of zero was again under 0.7 ms, which is the fake's own delay between loops. One gives a paused gateway only 1 ms to run in, which those delays probably use up. One recoded 74% of its generations for a bound of 80%, and passes with two workers or four.
  The last, `ASessionKeepsOneStateThoughALinkThatItNeedsIsVeryNarrow`, also fails for 9 of 16 seeds with one worker, against 13 with three. So it shows a fault that its own seed hides, and not one of workers.

## What it costs a gateway

`rates.py bulk --both-ways --peers 8 --disk none`, in turn, on four cores of a busy machine. The cores were the limit.

| Workers | Gbit/s | The hub's CPU-s a GB |
|---|---|---|
| 1 | 4.6, 4.2 | 2.6, 2.8 |
| 2 | 3.8, 4.6 | 2.9, 2.5 |

So the extra hand-over is lost in the noise for batches of 4 MB.

We also profiled the 40 gateways of `close`, at a tenth of its rate on those cores, to see whether fewer hand-overs would reach the target of 8.4 CPU-s a GB. They took 18 at 670 Mbit/s. The profile was flat, and nothing was changed.

| Of their samples, in two runs | % |
|---|---|
| The kernel: sleeping and waking in `epoll`, `sendmsg`, writing the store to memory | 35: 8, 7, 7 |
| The kernel, waking another thread | Under 1 |
| OpenSSL and libsodium: hashes and signatures | 13 |
| `protocol`, `io`, `custody`, `planner`, `field` | 8, 7, 4, 3, 3 |

At that rate no loop is overworked, so bytes change thread only for the disk. The full rate was not profiled, and may differ.

## Limits

- The switch wakes every 25 ms to publish its links' measures.
- A byte changes thread once more each way. A link's thread still hands frames to the links' loop, and not straight to a worker.
- Symbols of an unknown plan go to every worker, and are counted as received by each. At first all but one then counted them as rejected, against an honest relay, so now the plan follows them to all. If it never comes, each worker counts them. A request for a plan is counted as unasked by the workers that lack it.
- The simulator's workers share one thread and one clock. Only two tests of the switch use threads.

# What grew with a hub's peers

**The problem.** The workload `hub` has 300 banks, 4,974 sessions and 15,000 batches a second, under attack. It had never finished. All figures are from one 32-core machine that other work shared, and are single runs.

At a sixth of the rate it took 17.5 cores, or 8 ms for each generation, and the largest bank's loop was never idle. Of that loop, signatures took 15%, reviews of sessions 10%, walks over all books 7%, and the lab's own watching 6%.

## It collapsed, and stayed so

At the full rate, 2,236 of 227,454 batches got receipts. Traces timed out in the first overload, and each gateway closed the links that seemed silent. The gateways then took 22 cores, mostly to assess cuts, repair plans and test links.
That kept the relays starved, and left a hub no more than a tenth of a core, like any small bank.

| Change | Gain |
|---|---|
| Planning rests for the mesh's lag, up to 1 s, in place of 5 ms | Not measured alone |
| In a lab of 100 banks or more, a node's priority follows its declared traffic. This is the lab's gain, not the product's | A hub's loop gets 0.8 of a core |
| Each session adds two to the 64 traces that may be out for waiting batches | At 5,000 a second, a hub's sparse sessions waited up to 8.2 s before their batch was accepted. Its longest stalls then had 1.3 s of that, though a starved bank of middle size still had 6.2 |

With these, [company](../docs/contributors/protocol.md#batching-delay) and acknowledgements by one route, the same 15 s had a p50 of 1.2 s and a p99 of 4.9 s, at 1.204 of the optimum, on 28 cores. It failed, since 89 batches had no receipt 6 s after the trace, when that run gave up.

**It still does not pass.** The whole 30 s, with the growing slice below, had all 454,325 receipts and no thin generation, but 766 wrong `503`s, a p99 of 13.8 s and 1.197 of the optimum. The machine was full, and the loops of banks of middle size stood still for seconds.
The profile is flat: 10.5 cores for relays, 12.5 for gateways and 3.5 for the lab's banks. Its largest item is `malloc` and `free`, at an eighth.

## A saturated hub accepted what it could not send

`bench/gateway/many_peers.py` at 1,000 peers and 20,000 batches a second accepted 310,000 batches and delivered 73,000. Each link had 0.5 ms of a turn, however long the turn was.
So answers lay unread until their traces had timed out, and the hub doubted its routes. Now a link that is behind gets as long as the rest of the turn took.

With 100 peers, and the hub's loop held to a fifth of a core by busy loops beside it:

| Batches a second | | p99 before the kill, s | All sessions back, s | Wrong refusals |
|---|---|---|---|---|
| 1,200 | Fixed slice | 0.6 | 3.3 | 0 |
| | **Growing slice** | 0.8 | 2.3 | 0 |
| 2,200 | Fixed slice | 16.3 | 8.6 | 103 |
| | **Growing slice** | 1.7 | 8.1 | 0 |

I first dismissed this, since requests are limited to 1 ms a turn too. But what they cause later, in timers and commits, is not.

## An idle hub

The hub's own checks were not the cost. Each of its 299 peers traced its one session twice a second, and asked its uplinks for 30 s after any batch. `many_peers.py --peers 299 --idle`, for the whole mesh, from 5 s after one batch on each session:

| | GB a day | Cores, with the lab's watching |
|---|---|---|
| Before, over 60 s | 56.4 | 1.67 |
| A session waits 50 ms for each bank of the map, over 60 s | 15.1 | 0.75 |
| **And uplinks are asked for 5 s**, over 30 s | 7.8 | 0.42 |

One run of the last gave 40.6, on cores that another lab had taken. The price is that a small bank's idle session is checked every 15 s, not every 0.5. Its next batch still waits for a check.
The hub's own status of an idle session is as late as before. Watching each peer's link state would help only while a route for that news survives, and was not built.

## Returning

Turns of 35 ms took 10.5 s for 299 peers. They now fit in 2 s. A session with batches may skip its turn, but only twenty a second, or after a crash all would, and the busiest would lose their place.
With 100 peers and 300 batches a second, all had receipts 1.9 s after the start. With 200 peers and 1,500 a second on four saturated cores it took 6.7 s, with 400 wrong refusals. That was before the growing slice.

## Credit

Each sender had 4 MiB at least, since it could always send one generation. Shares now shrink, and a generation takes half of its credit at most. A sender of 0.3.3 does not know that, so 32 MiB are kept for its overdrafts.
If over eight such senders overdraw while all loans are out, a generation is dropped and resent.

## Metrics

Summing all lesser peers would hide a stuck one from `BatchesStuck`. So the series that alerts join stay under a peer's name while they matter. They are bounded for an idle hub, but a busy one still has up to four for each peer with batches.

## Threads that only added to a shortage

A loop counted as overworked after 30 ms awake. On a full machine a small bank's loop is "awake" for that long while it waits for a processor. It then started threads for HTTP and for signatures,
and closed its connections so that they would move there, which all costs more wake-ups. Now it must also have used 5 ms of processor time since. This was not measured alone.

## The workload again

Single runs at top priority, while other work still took 5 to 8 of the 32 cores. So the waits are upper bounds, and like runs differ twofold.

| `hub`, with faults | p99, s | Bill | Cores: relays, gateways, lab | Verdict |
|---|---|---|---|---|
| Before these changes | 2.5 | 1.158 | | 17 wrong `503`s |
| [Company up to 100 kB](company.md#busy-sessions), the rule above, the lists of blocks and the lab's lean client | 1.7 | 1.140 | 10.2, 11.5, 1.9 | One wrong `503`. Its first 2.2 s billed 1.161 |
| And later watches, with more taken by other work | 3.4 | 1.155 | 19.2 for all nodes | Nine, and 1.151 |
| Twice the rate, with [cores kept for the hubs](#tried-and-removed) and no lists | 28 | 1.239 | 8.7, 10.3, 2.1 | Collapsed. 7% had no receipt 15 s after the trace |

**It does not pass.** A further run of 20 s, with another seed and a later build, had a p99 of 18 s and billed 1.211. That one was not profiled.
The lab judges the seconds before the first fault as a steady state, and they pay for the first plan of every session.

At twice the rate, sessions were held by their gateway's throttle, which then had no floor for each session. The loops of banks of middle size also stood still for 11 s.
Those need 3.5 times the processor time for their priority that the median node does. Three other rules for priorities, worked out on the same profiles, were no better on both: 2.5 to 4.6.

| Share of a loop, in % | A hub | Other banks |
|---|---|---|
| Frames that arrive, and what they cause | 16 | 15 |
| Requests, commits and answers | 20 | 16 |
| Reviews of plans and health | 11 | 8 |
| Sending generations | 14 | 13 |
| The lab's watching | 3 | 5 |
| In libraries: signatures, hashes and `malloc` | 15 | 11 |

**The floor.** The mesh sends 150,000 frames a second, and a frame costs a cold relay about 70 µs. Symbols alone are 80,000, which is 5.6 cores. The hubs' loops are 75 to 80% busy.
About a third of that follows the batches, so at twice the rate they need more than a core each, unless their banks put more in each request.

## A thousand peers

`many_peers.py` as it stands, one run each. The hub took 57 to 63 µs for each batch that was offered, and 266 to 326 MB before the kill. The limit moved twice, and the waits did not.

| After | What held it | p99 before the kill, s | All back, s |
|---|---|---|---|
| The changes above | The hub received, and hardly took in requests. They had 1 ms of each turn, while links had as long as the rest | 26.5 | 22.1 |
| Requests that queue get a fifth of the other work's time. Also `malloc` on huge pages, for this run only | It accepted 32 connections a turn. Requests overtook their predecessors by a second, and got `412` | 25.7 | 20.1 |
| It accepts 512 a turn, and gives a crowd to its threads | No `412` before the kill. The gateway's throttle let a few generations out at a time | 27.9 | 22.7 |

The throttle has since got a floor for each session, and the benchmark was not run again at this size.
With 40 peers and half a core for the whole mesh, the builds before and after all this both took 15 s to return, side by side. The later had 277 wrong refusals against 38, 5 thin generations against 21, and billed 1.178 against 1.128.
A batch that has no receipt at the kill waits for the return too, which is why the first column of waits is so long.

With 100 peers and 4,000 batches a second on four shared cores, in turn, as the other load rose:

| Seed | Busy sessions back, and all, s: before | After | The hub's µs a batch: before | After |
|---|---|---|---|---|
| 1 | 6.0, 6.2 | 1.7, 3.3 | 125 | 145 |
| 2 | 11.8, 11.8 | 6.5, 6.8 | It fell behind | 132 |
| 3 | 14.4, 14.4 | 13.1, 13.1, with nine wrong refusals | It fell behind | It fell behind |

In the return of the 1,000, a third of the hub's loop is in libraries, most likely for 2,000 handshakes. Its peers meanwhile take 15 cores to test and plan round it.

**Not built: a loop for each share of the peers.** The loop is 80% busy before the kill, so it has little left for a backlog, and only more loops would give it that.
A group's members already divide the peers among themselves. One process could do so too, but custody and the transport call each other directly.

## A thousand peers, with workers

`many_peers.py` as it stands, on 32 cores, with six workers. Before the kill the p99 is 0.6 s at 20,000 batches a second, but the 1,037 processes take 22 to 23 of the cores. So 60,000 cannot be tried on one machine.

Only twenty sessions a second could skip their turns, so the others waited up to 2 s with a batch in hand, however idle the hub was. With 64 peers, the last had its receipt after 1.8 s, and the last in the other direction after 0.6.
Now every session with batches calls at once, the busiest first, 32 in each 20 ms of a worker that keeps up. Idle sessions come after them. The stores of the workers are also read side by side: 110,000 names took 0.2 s on one thread.

The machine was virtual, and its host sometimes kept it waiting. That moves the result as much as the changes do, so their gain is not proved.

| | Processors waited for the host, s | The first receipt after the start, s | The last |
|---|---|---|---|
| Before | 35 | 2.1 | 6.2 |
| Calls at once | 4 | 1.4 | 3.1 |
| And [requests straight to workers](past-the-control-loop.md), with stores read side by side | 116 | 2.7 | 7.2, with 13 wrong refusals |
| The same, with other changes of that day and three new seeds | 141, 156, 120 | 1.9, 2.5, 2.4 | 5.0, 5.8 with 6 wrong refusals, 5.2 |

**What stands in the way.** Half of the time passes before the first receipt, though a start with an empty store takes 0.1 s of a processor. The peers fill the machine meanwhile. With 300 of them, they took 10 CPU-s in the 5 s after the kill, their relays 3 and the hub 2, and the peers' profile was flat.
So the next measurement needs the hub on a machine of its own.

One run of `clearing` had a p99 of 32 s and a stall of 22 s, on 29 cores. It sent 56,000 generations and made 47,000 new plans. The hub that was never killed stalled as long as the other, from the first second, so the cause there is the full machine and not the return.

## Tried and removed

| Design | Result |
|---|---|
| Each thread keeps its small blocks (2d6b10a) | 6% off `plan`. It gave way to the nodes' heap of small objects, since a program has one `operator new` |
| mimalloc, jemalloc, tcmalloc, with `small_batches.py many` | The sender's loop took 20.0, 19.1 and 18.9 µs a batch, against 20.4. The receiver's took 12.4, 13.1 and 11.0, against 14.4. Means of two runs |
| The lab's small banks keep off four cores (4a082f1) | A hub's loop got 0.77 and 0.86 of a core, against 0.78. Runs of `hub` were worse while it was in, and it takes cores from the banks that starve first |

## The lab's client

libcurl made the lab's banks take 3.5 cores. With a plain client of their own they take 1.9, in a later run. That is the lab's gain, not the product's.

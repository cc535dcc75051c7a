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

With these, [company](../docs/protocol.md#company) and acknowledgements by one route, the same 15 s had a p50 of 1.2 s and a p99 of 4.9 s, at 1.204 of the optimum, on 28 cores. It failed, since 89 batches had no receipt 6 s after the trace, when that run gave up.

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

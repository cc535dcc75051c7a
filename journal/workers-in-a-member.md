# Workers in a member

A member of a group had one loop for all its shards. It now has [the same workers](workers-and-the-log.md) as a lone gateway. [The architecture](../docs/contributors/architecture.md#workers) has the result.

Figures are from `bench/gateway/rates.py` on quiet machines of 32 cores with AVX2 and VAES, but no AVX-512 or GFNI. Each is one run unless it says otherwise, and "before" is 0.6.0.

## Where the time went

| Before | Rate | p50, p99 ms | The hub's three members | Busiest loop |
|---|---|---|---|---|
| `put --members 3 --peers 16` | 40,300 a second | 146, 249 | 119 CPU-µs a batch | 0.94 |
| `largest-bank-group`, on disk | 2.4 Gbit/s, as offered | 53, 155 | 13.6 CPU-s a GB | 0.58 |
| The same in memory | The same | 41, 110 | 11.7 | 0.56 |
| `largest-bank`, a lone gateway on disk | The same | 35, 82 | 4.4 | 0.50 |
| `bulk --members 3 --peers 12` | 4.7 Gbit/s | 804, 2,859 | 19.4 | 0.80 |

With small batches the loop was full, and its profile flat. With large ones, 27 to 41% of it was AES-GCM and 10 to 16% the copies of TCP.
In `bulk`, 70% of the other threads' time was the first touch of tmpfs's pages, so that row says little here.

**The floor.** A further copy of a byte is sealed, sent, read, opened and written. That is about 1.2 CPU-s a GB at 6, 8, 8, 6 and 4 GB/s (estimates). It costs about 3.6, and the rest is mostly wake-ups.

## The design

| Where a shard's parts run | Verdict |
|---|---|
| Its votes, copies and store all on a worker | Heartbeats, room and placement read all shards, and would need copies of each. The simulator would need threads. Not built |
| **The store on a worker, and the rest on the control loop** | Chosen. No rule, message or format changes, and the tenure still holds back each job's end |

- A disk job goes to the control loop, and carries the store's briefing. Its end comes back as a number, so nothing that only the worker may touch leaves it.
- The member asks each worker for a summary before each heartbeat, and goes by the last. With one worker the answer comes inside the call, so that case has the same code and no further thread or timer.
- Closing a shard stops its writes at once, on the control loop. Its requests, transfers and store then end on the worker, in that order.
- The switch sends the claims. From several workers an old list could overtake a new one, and from the first alone it could come after another's handshake.
- Shards are dealt at the start, evenly within each member's share. By number alone, a member of three would have all of its shards on one worker of three.
- Workers now outlast the founding of a group, which used to take them apart.

Three things would have been wrong with only a copy of the state.

| | Fix |
|---|---|
| A member tells the others that it keeps to a lower grant, while a worker still has the old one | The limit and the total taken are shared, under a lock |
| A store found its own retained bytes as a difference of the process's totals, which other loops change | It counts its own books |
| A question to a store that closes was never answered, so the audit log would stop following that session | A reply that is dropped frees the asker |

Members still differ from a lone gateway in what they promise: the router, the header with the shards, and what an unknown peer means. Those branches stay.

## What each change gave

| `put --members 3 --peers 16 --skew 0 --clients 6000` | A second | CPU-µs each | p99, ms |
|---|---|---|---|
| One worker | 42,800 | 110 | 238 |
| Two | 66,000 | 131 | 165 |
| Four | 63,100 | 149 | 200 |

| `largest-bank-group` | p50, p99 ms | CPU-s a GB |
|---|---|---|
| With the cipher below, and one worker: the median of three | 46, 113 | 12.2 |
| Two workers | 51, 108 | 14.6 |

So a member gets workers where a lone gateway would, but two at most.

**The cipher.** intel-ipsec-mb uses VAES only with AVX-512. The links already had their own counter mode and GMAC on 256 bits, and those now make a whole GCM. It took the busiest loop from 0.58 to about 0.52. Processors with AVX-512 gain nothing.

## A commit in turn

A group accepted 721 batches a second from one client. Of the 1.3 ms, 0.4 came before the owner's sync and 0.2 more before the second holder's, since each first wrote the chunk past the page cache.
A write of under 64 KiB now goes through the cache, and the redo log makes it durable. That gave 842 on one machine, and 743 on another, where three runs had 733 at worst. The aim is 800.
What is left is one sync of 0.35 ms and about seven wake-ups in turn.

A receipt between groups takes 12.0 to 12.1 ms, before and after. Three syncs are 6.4 of those, the way there and back 2, and the rest wake-ups, signatures and relays.

## The hostile close, and four cores

At 3 Gbit/s for 12 s, on one seed, lone gateways took 50.6 CPU-s a GB with a p99 of 575 ms. Groups of three took 80.4, with 1,110 ms. A run before the last changes had 87.3 and 2,105.
The four further copies of each byte are about 14 of those 30, at 3.6 each. The rest is that of 120 processes in place of 40: each has its own links, tests, heartbeats and LP, and a third of the traffic to share its wake-ups. No function had over 8% of the gateways' time.

`largest-bank-group` needs 9.3 cores, since its 24 peers are groups too, and their 72 members take about one core when idle. So four cores can carry under 0.9 Gbit/s.

| Offered for 8 s on four cores, Gbit/s | All read, after the end | Carried over the whole run | Repeats |
|---|---|---|---|
| 0.8 | 3.0 s | 0.58 | 0 |
| 1.2 | 11.9 s | 0.48 | 5,857 |
| 2.4 | 15.2 s | 0.81 | 12,120 |
| 2.4, before, with nothing on the other cores | 11.6 s | 0.96 | 1,008 |

The row prints only what ends within its window, 0.1 to 0.4 Gbit/s, and that looks like a collapse. All uploads share the processors, so most end after it. But the repeats are real waste: the lab's client gives up on a member that is late with `/readyz`. That was not changed.

## What stands in the way

The control loop is full at 22,000 `PUT`s a second for each member. It admits and routes every request, and seals every copy. A lone gateway's requests go straight to their workers. A member's could too, if the router kept its trips there.

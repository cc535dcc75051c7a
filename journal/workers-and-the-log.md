# Workers and the log

A lone gateway can run on several loops, its *workers*. [The architecture](../docs/contributors/architecture.md#workers) has the result. This page has the gateway's side. The other parts are [the switch](switch.md), [a store for each worker](a-store-for-each-worker.md),
[room across loops](room-across-loops.md) and [the redo log](redo-log.md). [A member of a group](workers-in-a-member.md) has them too.

## The problem

One thread served all of a gateway's peers. These were measured at 0.4.1, mostly in single runs on a shared machine.

| 3 kB batches, stores in memory | A second | CPU-µs each | On the loop |
|---|---|---|---|
| One `PUT` each | 24,800 | 76 | 40 |
| The same, three independent gateways | 69,600 | 78 | 40 |
| 1,000 in a request | 61,000 | 38 | 15.5 |
| 1,000 packed in one batch, as a bound | 396,000 | 9.6 | 1.0 |

With 1,000 peers, a gateway kept a p99 of 1 s only below 20,000 a second.

**The roofline** (estimates). Hashing, sealing, coding and storing such a batch take about 6 µs, so the bytes are not the limit. Three gateways did 2.8 times the work of one, so the work divides. One session never does, so four peers can use only four workers.

## Options

Only the chosen ones were built.

| Where to cut | Verdict |
|---|---|
| More jobs off the one loop | The profile is flat, and each hand-over costs a wake-up |
| Custody on workers, and one `Endpoint` | Frames, plans and sending are 41% of [a hub's loop](hubs.md), so it stops at 2.4 times. Every call of `channel.h` would cross threads |
| Each worker dials its own links, as a member does | A relay keeps 16 links for a bank, and takes a second lone process for a clone. So it needs a new wire, and gets one worker through old relays. Links would also compete, and each find a failure alone |
| Locks round shared sessions | The cores have no threads, which is what lets the simulator run them |
| **An `Endpoint` for each worker, behind one set of links** | Chosen. No wire changes, so relays of 0.4.1 allow every worker |

| How a request reaches its worker | Verdict |
|---|---|
| Straight from an API thread | The design on paper, and [built later](past-the-control-loop.md). Tokens, their reloading, the audit log and the router that founds a group would each need a copy for every thread |
| **Through the control loop, which admits it** | Chosen. All of those stay as they were. The price is [the next limit](#what-limits-it-now) |

| A request about all peers | Verdict |
|---|---|
| `gather`, as for members | The design on paper. It allows for members that fail, with rounds, graces and JSON, and would give a lone gateway a group's answers |
| **A question to each worker, whose answers are added as values** | Chosen. One worker takes the same path with no thread. `gather` still sits above it, so a member with workers needs nothing new here |

`GET /v1/inbox` first only looks, and asks the senders to confirm only if no worker has anything. In one step, a worker with a silent peer would hold another's news for 5 s.

| The ledger, the status, metrics and the audit log | Verdict |
|---|---|
| The control loop stops each worker and reads | The least code. But the links are on that loop, and would wait for the slowest worker's turn each second |
| Workers publish a report each second | A page of the ledger would claim a second that it had not counted, and bytes could be priced by the wrong map |
| **The control loop asks, and goes on** | Chosen. Questions and maps take one ordered way, so each reading is priced by the map that its workers had |

Workers are put together before their threads start, and taken apart after they have ended. So opening, stopping and founding a group are the code that they were, on one thread. The control loop waits for workers only then, and when it is displaced.

## What each change gave

All with `bench/gateway/rates.py` on 32 cores that other work kept at a load of 75 to 125, so rates are low and move by a third from run to run. Processor time is steadier. Single runs, unless it says otherwise.

| Workers | `put`, 16 peers: a second | CPU-µs each | Busiest thread | `put`, 150 peers: a second | CPU-µs each |
|---|---|---|---|---|---|
| 1 | 23,000 | 74 | 0.98 | 19,400 | 78 |
| 2 | 49,900 | 80 | 0.88 | | |
| 4 | 59,700 | 83 | 0.73 | 36,500 | 109 |
| 8 | 51,900 | 91 | 0.66 | | |

| Workers | `largest-bank --disk none`, two runs: p99 | CPU-s a GB | Busiest thread |
|---|---|---|---|
| 1 | 72 and 72 ms | 3.5 and 3.9 | 0.50 and 0.52 |
| 4 | 68 and 67 ms | 4.3 and 4.2 | 0.28 and 0.36 |

The small heap for each worker was not measured by itself. Each loop has its own pools of threads, which start only when they are needed. The design on paper shared them.

### What gained nothing

Both were taken out again. The measure is the control loop's share of the hub's processor time, in three runs of `put` with four workers.

| | Share, % |
|---|---|
| As it is | 12.2, 13.7, 13.9 |
| One post for each turn, from an API thread and to a worker | 13.9, 13.7, 13.7 |
| That, and a small heap for each API thread | 13.0, 13.3, 13.1 |

The profile had shown 17% in shared reference counts and 11% in wake-ups. Those went, and the time came back as cache misses on the request itself, which three threads touch.

### What limits it now

The control loop takes 10 to 14 µs for each `PUT`, so it is full at 70,000 to 100,000 a second (estimate). The aim of 120,000 is missed. API threads [now admit requests themselves](past-the-control-loop.md).
Workers do not cut a byte's hand-overs either. They add two each way, for the request and for the switch.

## How many

The default is the larger of one for each 1,500 Mbit/s that the map declares, in and out together, and one for each 64 peers, rounded down. It is at most 6, half of the processors, and the number of peers.

The first guess was one for each 200 Mbit/s, since 600 Mbit/s of 3 kB batches fill a loop. But a map does not give the size of batches. The main job's largest bank declares 2,360 Mbit/s of large ones, for which one loop is half idle, and four workers cost it 8 to 23% more.
So a bank with few peers and very many small batches has to set `workers` itself. The 64 is a judgement: it gives the hubs of `clearing` four, and their 63-peer neighbours one.

## The budget for requests

300 multipart requests that waited for receipts took 0.55 to 1.2 GB. With [the budget](../docs/banks/api.md#connections-and-memory) they take 210 MB, and 251 of them are refused.

- Each direction of a peer may hold only as much as is still free. With one plain limit, a single silent peer would stop all.
- The refusal is `503 catching_up`. Clients of 0.4.1 would not repeat a new code, and `429` would tell them that a repeated batch is surely not held.

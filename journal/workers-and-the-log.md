# Workers and the log

A design, not yet built, in three parts. This one has the workers, the migration and the order of work. [The redo log](redo-log.md) gives a receipt in three syncs, and [the formats](next-formats.md) make room for the features that follow.

```
                 ┌─ control loop ─ map, ledger, audit log, coordinator, elections, feeds to other members
                 │
 API threads ────┼─► worker 0 ─ shards 0, 3, 7 ─ custody, store, Endpoint, lookout ─┐
  route by peer  ├─► worker 1 ─ shards 1, 4 ──── custody, store, Endpoint ──────────┼─► switch ─ one link
                 └─► worker 2 ─ shards 2, 5 ──── custody, store, Endpoint ──────────┘   to each relay
                                                      │
                                  disk threads ─ one redo log, one sync for all
```

A *worker* is a loop with some shards, and all that their sessions need. To relays, peers and other members, the process is what it is today. With one worker there is one loop, as now.

## The problem

One thread serves all of a gateway's peers. These were measured at 0.4.1, mostly in single runs on a shared machine.

| 3 kB batches, stores in memory | A second | CPU-µs each | On the loop |
|---|---|---|---|
| One `PUT` each | 24,800 | 76 | 40 |
| The same, three independent gateways | 69,600 | 78 | 40 |
| 1,000 in a request | 61,000 | 38 | 15.5 |
| 1,000 packed in one batch, as a bound | 396,000 | 9.6 | 1.0 |

With 1,000 peers, a gateway keeps a p99 of 1 s only below 20,000 a second, and takes 7 to 11 s to return from a kill. Opening a shard of 12 million names stops a member's loop.

**The roofline** (estimates). Hashing, sealing, coding and storing such a batch take about 6 µs, so the bytes are not the limit. At today's costs, 120,000 `PUT`s a second need five loops and nine cores, and 60,000 to 1,000 peers need four loops.
Three gateways did 2.8 times the work of one, so the work divides. One session never does, and a benchmark with four peers can use only four workers. Large batches gain little: at 9.5 Gbit/s the loop was under half busy.

## Options

| Where to cut | Why it loses |
|---|---|
| More jobs off the one loop | The profile is flat, and each hand-over costs a wake-up |
| Custody on workers, and one `Endpoint` | Frames, plans and sending are 41% of [a hub's loop](hubs.md), so it stops at 2.4 times. Every call of `channel.h` would cross threads |
| Each worker dials its own links, as a member does | A relay keeps 16 links for a bank. It takes a second lone process for a clone, and remembers for ever that a bank had members. So it needs a new wire, and gets one worker through old relays. Links would also compete, and each find a failure alone |
| Locks round shared sessions | The cores have no threads, which is what lets the simulator run them |
| **An `Endpoint` for each worker, behind one set of links** | Chosen. No wire changes, so relays of 0.4.1 allow every worker |

| A lone gateway's stores | Why it loses |
|---|---|
| One store for all workers | Every commit and snapshot gathers from all loops, and members would have another design |
| One for each worker | Each change of their number is a migration |
| 24, copied out by `Export` | It needs the store's size again, and keeps a file for many peers 24 times |
| 24, with hard links to the old segments | No hole could be punched in those, so a full disk would stay full |
| **24 journals over one pool of segments** | Chosen. No batch moves |

## Who owns what

| State | Owner | Others reach it by |
|---|---|---|
| A shard's custody and store, and its peers' sessions, plans, leases and waiting requests | Its worker | A posted request |
| Queues, replay guard, clock's boot, meter, throttle, timers, small heap | Each worker has its own | The control loop sums meters and reports |
| Health | Each worker has a copy | Every verdict is posted to all |
| Tests of links, watches, and questions to quiet uplinks | The *lookout*, on worker 0 | Posted wishes, and posted news back |
| Links, and which worker has a plan or a boot | The switch, on a loop of its own | Queues of frames |
| Which worker has a peer, the map and the keys | The control loop | An immutable copy, posted to each |
| Elections, tenures, feeds, grants of room, ledger, audit log | The control loop | Posts |
| Budgets of memory, and of waiting requests | The process | Atomic counts |
| Totals of room, and promises of it | The process | One lock, never held across a call |
| The redo log, the pool of segments, the disk and compute threads | The process | Their own locks |

No loop ever waits for another. What a worker publishes is a value, and never a pointer into its state.

### The switch

It is a `wire::Links` for each worker, and does for them what a relay does for members. It has no socket or clock, so the simulator runs it too.

| A frame that arrives | Goes to |
|---|---|
| A plan, or an envelope from a bank, traces too | The worker that has that peer, or else worker 0. The switch notes the plan's id and peer, in a bounded table for each link |
| Symbols | Likewise, by their plan. If that is unknown, to all, which ask for it as today |
| A trace's reply | The worker whose boot is in its stamp. The switch learns boots from what they send |
| Link state, and any other envelope | Worker 0 |
| Plan wanted, and a link's coming, going or silence | All |

`KeySpreader` stays in front of the switch, for map notices. The switch sends a member's claims, for all its workers together. A relay already keeps replays apart by boot, so each worker's `OwnClock` needs no change.
Each worker may have a few milliseconds of a link's rate waiting in the switch. Workers with a backlog share the link by their declared rates, and frames other than symbols go first.

This does not yet cut the eight hand-overs of a byte. It adds one each way, and a worker that is not overworked saves those for hashing and coding. The next step would be for a [lent link's](links-on-threads.md) thread to deliver straight to the worker.

### A failure is learnt once

A session's own traces and its lease stay with it, so they do not multiply. What `Auditor::weigh` concludes is posted to every worker's `Health`, with its times, which are all by one steady clock.
Only worker 0 has a `Tester` and sends watches, so the bill for probes does not grow. The others post it their failures, wanted links and watches, and it posts back each link state. Checks of idle sessions and the buckets of `Services` are divided by the number of workers.

A lone gateway that is displaced on any worker stops on all. It logs `displaced` only when the last has stopped, since it promises to confirm nothing after that.

### Budgets and room

Dividing a budget would lower what one session may take. So `SharedBudget` keeps one atomic count for the process. One more such budget covers all waiting requests and downloads, and past it the answer is `503`.

Each worker gets its own `Commons`, with its own stores, and the totals are the process's. [Room across loops](room-across-loops.md) has what was built.

### Requests

An API thread reads the peer from the path, and hands the request to that worker. There are as many such threads as workers, and two at least. A request about all peers goes to every worker and is merged by `gather`, which already does that for members.
A request for another member's shard goes to the control loop's tunnels, as today. Status and metrics are merged from each worker's report.

### Members

The seam is `group::Host`. A store already uses only the runtime and the disk that it is given, and `Recorder` is thread-safe. So the store moves to a worker, and its `Tenure` stays on the control loop.

- Its runtime has the worker's timers. A disk job passes through the tenure, which posts its end back once rule 1 allows.
- Each such job carries a summary of the shard: its briefing, yield, formats and condition. `Host` answers from the last, so a briefing still goes with the writes.
- `open` and `close` become asynchronous, and count as jobs of the tenure. `Recorder::close` still stops all writes at once, and rule 2 is still asked on the control loop.
- `Books::load` runs as a disk job, so no loop waits for a large shard.

Feeds stay on the control loop. The loops of a group took 2.7 to 3.3 CPU-s a GB together, which caps it near 8 Gbit/s (estimate). Moving their sockets and cipher off is a later step.

### How many

`workers` defaults to the least of: 8, half of the processors that the process may use, its shards that have a peer, and one for each 200 Mbit/s that the map declares for the bank. Those numbers are guesses, to be measured. So a small bank keeps one loop.
A shard goes, as it opens, to the worker with the least declared rate. Nothing stored names a worker, so their number may change at any start.

## Splitting a lone store

A store serves a set of shards. Today's lone store is one that serves all 24, and it stays so until a start wants more than one worker. It is never joined again, so a bank that wants a way back sets `workers = 1` first.

| File in `store` | After the split |
|---|---|
| `journal`, `second-journal` | Record 1, and record 34: varint count of stores, which is 24. Every earlier release refuses that kind |
| `shard-NN.journal`, `shard-NN.second-journal`, `shard-NN.in-use` | An ordinary journal, with the owner, the clock and the books of that shard's peers |
| `data-NNNNNNNNNN` | As they were. Any journal may refer to any segment |

Each store still fills its own segments, and counts its own chunks. The *pool* gives out segment numbers, and counts for each block how many stores hold it, where that is more than one.
A store gives the pool its garbage after the commit that let go of it, and the pool frees what no store holds. It finds unused segments once all stores have opened. A file for many peers is then still kept once, and `SharedBytes` moves to the totals.

A peer belongs to the store that has its books, and otherwise to its number's shard. So a map that lacks it, or numbers it anew, cannot hide its batches.

| Step | After a kill or a power cut there |
|---|---|
| 1. Open the store as today, whatever its version, and write its journal afresh | As today |
| 2. Remove any `shard-` files, and write and sync the 24 journals | The old store counts, and step 2 begins again |
| 3. Replace `journal` and its twin, by `Journal::create` | The first file decides, as today. Nothing has been served, so both views hold the same |
| 4. Open the 24, and serve. A start that finds record 34 first writes that journal afresh, so that its twin agrees | The split store |

It needs room for two more copies of the snapshot, and the 48 MiB that the journals keep ready. With less than that beyond the reserve, the gateway serves unsplit on one worker, logs why, and tries at its next start.
Stores of 0.4.1 and of today take the same steps. Members' stores are not touched. `store check`, `store salvage` and `group create` read each journal in turn. The split is not modelled: its test must kill it at every call to the disk.

## Mixed releases

| With, of 0.4.1 or of today | |
|---|---|
| A relay, or the coordinator | Sees one process, with several boots. A relay remembers 1,024 of a bank's, and 64 that watch it |
| A peer | Sees the same sessions. New formats wait for its [abilities](next-formats.md#abilities) |
| A member | Is sent the same operations, and can take any shard over. As a holder, it takes its own four syncs |
| The program itself, going back | Opens a member's folder or an unsplit store after a stop in good order, on today's terms. It refuses one after a crash, and a split one always |

## What it deletes

| Part | Goes |
|---|---|
| One kind of gateway | `lone_custody_`, `lone_disk_`, `Stores::add_whole`, and most branches on `is_lone()` or `group_`. A lone gateway is a host whose shards never move. `options.commons != nullptr` stops meaning "is a member" |
| The switch | `member != 0` as the test for "serves only some peers", in `endpoint.cc` |
| Loading off the loop | The cause of the longest stalls that `election/stalls.h` waits out. Remove that only after measuring |

About 200 lines go and 1,500 come, with the log's (estimates). This design does not make `src/` smaller.

## The order of work

Each step leaves main whole. Each file has one track. A step that must edit another's says what it waits for. The default stays at one worker until step W.

| Track | Files | Steps, in order |
|---|---|---|
| A, the log | `store/disk.h`, `journal.*`, `store.*`, and new `redo_log.*`, `logged_disk.*` | **A1** `Disk::commit` with its default, used by the store, and a commit that skips the interval. **A2** The log and `LoggedDisk`, under power cuts and flips at every write. **A3** The fence, the overlay, and on for lone gateways |
| B, groups | `group/replication/`, `election/pledges.*`, `ports.h`, `shard*`, `gateway/group.*` | **B1**, after A1: `Recorder::commit`, and a holder's step as one commit. **B2**, after A2: the fence, and on for members. **B3**, after F2: `Host` opens and closes asynchronously, and answers from summaries |
| C, the switch | New `protocol/switch.*`, `link/`, `protocol/endpoint.*`, `hop/exchange.*` | **C1** `set_peers` for any endpoint, with claims sent apart. **C2** The switch, with several endpoints on one simulated runtime. **C3** Its queues between threads |
| D, the lookout | `protocol/blame/`, `hop/news.*`, `uplinks.*`, `sending/`, `receiving/`, `lanes/`, `channel.h`, `shared_budget.h` | **D1** Atomic budgets. **D2** A channel can be told that a write or a status is awaited. **D3**, after C1: verdicts and news as posted values, and one tester |
| E, room | `custody/context.h`, `types.h`, `custody.cc`, `messages.*`, `room/`, `history/`, `outbox/`, `inbox/` | **E1** An explicit policy in place of the null `commons`. **E2**, after A1 and D2: awaited runs. **E3** Totals under a lock, and copies let go of on request |
| F, the split | `store/segments.*`, new `store/pool.*`, `custody/books.*`, `recovery/`, `group/founding/`, `cli/store.cc` | **F1**, after A1: the pool, with one store. **F2**, after E1: loading apart from opening. **F3** The split, which only tests ask for as yet. **F4** The commands read a split store |
| G, the gateway | The rest of `gateway/`, `node/`, `io/`, `http/` | **G1** A `Worker` that holds the stores, the endpoint and the API, with one of it. **G2** Pools for the process, and a small heap for each loop. **G3** Reports, the ledger and the audit log by posts. **G4** Requests routed by peer, and gathered |

Then, in turn:

- **W**, after C3, D1, E3, F3, F4 and G4: several workers in a lone gateway. It needs the history checker with their number changed at restarts, and ThreadSanitizer. The default changes only after D3.
- **M**, after W and B3: several workers in a member.

A1 and E1 are small and touch widely included headers, so they land first. E1 also takes one line of `gateway/group.cc`. A, B1, B2, D2 and E2 alone give the receipt in three syncs. G is the longest track, and W the likeliest step to slip: nothing before it changes what a user stores, but for the log.
Compression can be built beside all this, once E2 has freed `messages.*`. A hub's slow return is not solved here: workers divide its handshakes, but its peers' traces still come.

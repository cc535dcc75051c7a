# A store for each worker

## The problem

A lone gateway's workers must not share a journal, or every commit would gather from all loops. [The design](workers-and-the-log.md) split the store once, into 24 journals that were never joined again.
It turned down one store for each worker, because "each change of their number is a migration".

That was a wrong guess. Every start already writes its journal afresh from a snapshot, and a snapshot holds no batch's bytes. To write the same books into another number of journals is one more such pass.

## Options

Only the chosen ones were built, so the others' costs are estimates.

| Stores | Verdict |
|---|---|
| 24, by the peer's number | Up to 24 commits and 24 open segments where there are 2 workers, and 48 MiB kept ready. Four busy peers may meet in one shard. No way back to 0.5.0 |
| **One for each worker, dealt at the start** | Chosen. A worker has one custody, as the gateway had. Peers are placed by their declared rates. One worker gives the old format back |

| Space that several journals refer to | Verdict |
|---|---|
| Each store counts its own chunks, and a pool counts stores for each block | The design's. After a split every store has a table of 8 kB for every old segment. Each counts a shared block as returning when it lets go, so the room is overstated |
| One table, and a release reaches it only after its store's commit | Room is judged at once after an expiry, so it needs a second count for each block |
| **One table under a lock, and a sweep that waits for every store's next commit** | Chosen. No release need know its store, so a payload may cross threads |

The price is that space returns up to a second later, and not at all while one store has failed. A failure used to stop the whole gateway, so that is no worse.

| A file for peers of several workers | Verdict |
|---|---|
| Ask each other worker, at each `body=spooled` | Exact, but the request must go round all loops |
| **Each store offers its large batches, once synced, in a table of weak pointers** | Chosen. An offer ends with a restart or with archiving. The answer is then `410`, and the client uploads once more for that worker |

## What a crash may leave

The new parts are written and synced under a random id. Then the root is replaced, and the old parts go only once every journal of that start is durable.

- **A counter would not do as the id.** A join leaves no root that remembers it. A kill after the join's rename, a second split under the same number, and a power loss would then bring back the first root over the second's files.
- **Clocks.** Retention counts a store's own running time, which an idle store notes only each minute. If one lagged for months and its books then moved to another, they would age by the difference at once. So each start moves all clocks up to the latest.

`HubStores.ACrashAtAnyCallOfAChangeLosesNothing` kills the start, or cuts its power, at every call that changes the disk, for a split, a second deal and a join. It then cuts the next start too. Another test fills the disk at each call.

# Names on disk

## The problem

A name is kept for a week, and each was in memory and in the journal, at 200 to 400 bytes. At 10,000 batches a second the limit of
16 million came after 21 minutes. The journal's snapshot was made on the loop, and a start replayed all of it.

## Why not an embedded store

| Option | Why not |
|---|---|
| LMDB | It maps its file. A group replicates beneath `store::Disk`, and the simulator cuts the power there, so all writes must pass through it |
| LevelDB or RocksDB, with an `Env` over `store::Disk` | Their own threads would write outside the jobs that a group holds back, and no seed would repeat. Each commit would need a second log's sync, in order with the first. Compaction rewrites each name several times, and a group would copy all of that |
| SQLite, with a VFS | The same second commit. An index of ids takes one random page for each insert |
| **Slices in the existing segments** | Chosen |

Two were measured, by `bench_embedded`, on a busy machine: 50 million scattered ids, and then 30 s at 10,000 a second with a sync for every 150, in one run each.

| | Written for each name | Cores | Memory | On disk | Slowest commit |
|---|---|---|---|---|---|
| Debian's LMDB | 10,626 bytes | 0.44 | 7.3 GB, nearly all its mapped file | 7.8 GB | 69 ms |
| Debian's RocksDB, with Bloom filters | 2,344 bytes, with the compaction left from filling it. 431 while filling | 1.03 | 316 MB | 4.8 GB | 101 ms, and 4.5 s while filling |
| Slices: the whole gateway, beside its batches' bytes | 156 bytes at a receiver, 377 at a sender | Not told apart | 305 to 338 MB | Not measured | |

RocksDB would do, but for as much memory as the whole gateway has now, and more writes for a group to copy.

The data needs little of what they offer: names come in order, never change, and go in order. So a slice is
written once and dropped whole, and there is no compaction. Stored as a batch's bytes are, it gets checksums, the order of commits,
holes and replication for nothing.

## The index

Every new batch asks whether its id is known, and the answer is nearly always no. A filter for each slice would mean 12,000
probes at 50 million names. One table would pause to grow. Instead there are runs of up to a million ids, which merge in memory. A key
has 35 bits. A run with twice the pages has twice the buckets, so each slot needs one bit more for its page and one less for its key, and stays 32 bits.
The index is not stored: a start builds it from the summaries.

At 15 million names, look-ups were 22% of the sender's loop, since a batch asked five times and each run cost two cache misses in
turn. They are now prefetched together, and the last unknown id is remembered.

## Reads on the loop

Making every read of an old name asynchronous would have turned every use of the chain into a callback. Instead a job first brings the pages that a request will need
into the page cache, and the loop then reads them as before. That includes the one new id in 600 for which the index names a wrong page. The files stay open, so the read
cannot meet a shortage. If it fails, the store has failed, and every answer from then on is refused.

Expiry reads the oldest names all the time, and those are never cached. On a disk that other work had nearly stalled, a gateway that expired 50 million
at once answered nothing for 13 s. The first mend read ahead for the bytes, but only one page for the names, whose receipts go to the vault. It now reads both, and forgets 512 at a time.

Replacing a chain moved all its receipts to the vault in one turn. An old disk now sheds them the same way before it takes its peer's chain.

## 50 million names

`bench/gateway/names.py`, on a quiet 32-core machine with the names out of the page cache, for 25 s at 10,000 batches a second of 1 KB. One run:

| | Start | Peak memory | Slowest `/healthz`, sender | And receiver |
|---|---|---|---|---|
| Steady, with look-ups of old ids | 3.0 s | 338 MB | 124 ms | 13 ms |
| All 50 million past their retention | 3.7 s | 354 MB | 145 ms | 33 ms |

So the sender misses the goal of 100 ms. Its longest turn of the loop, in another run with 12 million names, took 42 ms of processor time. Probably the probe then waits behind the
requests that gathered meanwhile, of which there can be 1,000, since they are served in order. Opening the load's connections one by one did not help.

## What is left on the loop

In CPU time on a busy machine, at 15,000 batches a second (`bench_store FOLDER names 60 1.5`):

| Work | Longest |
|---|---|
| A snapshot, which has only the newest 65,536 names and a second's more | 42 ms |
| Archiving a slice, with the merges that it sets off | 17 ms |

## Fetching back

Answers travel with the control messages, of which a link allows 4 MB/s towards one bank. So a wiped sender now recalls its batches on the
stream of the opposite session, the latest first, while questions bring the oldest. Neither waits for the other, so there is no timeout and no
falling back: if the stream is missing, blocked or lying, the questions reach every batch in the end. On `examples/ocean`, 400 MB
came back within about a second of the sender's first new receipt, and so did 40,000 batches of 3 KB. By questions alone, 400 MB takes over two minutes.

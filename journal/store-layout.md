# The store: its layout, and how it writes and syncs

## The problem

Two loads pull in opposite directions. `storm` is 10,000 batches of a few kilobytes a second, a third of them at one
gateway with 39 peers. `close` is 750 MB a second, written at both ends, and the lab puts all 40 gateways on one disk.
Also, names outlive bytes, and one peer that never collects must not pin everyone's disk.

Every number here is from a 32-core virtual machine with ext4 (no journal, mounted with `discard`), which other work
kept at a load of 50 to 480. `dd` wrote 1.5 GB/s alone and 1.8 with six writers. CPU figures repeated to about 15%.
Waits varied severalfold, so only runs made next to each other are compared.

## Layout

`bench_layouts` does only the writes and syncs of a storm, with a group at most every 10 ms. Two runs each:

| Layout | p99 to durable, ms | Cores |
|---|---|---|
| A file for each batch | 3 s of load had not finished after 25 s | |
| A log for each session | 378, 203 | 2.8, 2.1 |
| One log for records and bytes | 12, 11 | 0.73, 0.80 |
| **Shared segments, then a journal** | 13, 17 | 1.0, 1.2 |

One log is the cheapest, with one sync for each group instead of two. We pay the third of a core all the same. With one
log, a start must read every retained byte or keep a second index, and names must be copied forward before a segment
can go. With two, a start reads 80 to 150 bytes for each batch, and a record never points at bytes that are not synced.

Shared segments bring the pinning problem: one uncollected batch would keep 64 MiB. Moving live chunks needs records
and a second copy. Counting holders for each 16 KiB and punching holes needs neither.

## Writing

`bench_store` runs the real custody at both ends over a channel that costs nothing. The first version committed as soon
as it could and wrote through the page cache. It took 4.1 cores on `close`, where SHA-256 at both ends is 1.0, and 4.2
on `storm`, with 8,900 commits a second for 20,000 stored batches. Commit b7cb4e7 has the variants behind switches.

| `close`, 6 Gbit/s | User cores | System cores |
|---|---|---|
| Cached, commits 10 ms apart | 1.65 | 1.91 |
| Cached, 20 ms, journal padded with zeros ahead | 1.62 | 2.11 |
| The same, with no early write-back | 1.60 | 2.03 |
| The same, direct | 1.75 | 1.02 |
| The same, direct and preallocated | 1.64 | 1.12 |

| `storm` | Commits a second | Cores | Median receipt, ms |
|---|---|---|---|
| At once | 8,239 | 3.0 | 13 |
| 10 ms apart | 3,644 | 2.0 | 18 |
| 20 ms apart | 1,898 | 1.6 | 29 |

Direct writes halve the kernel's share, although they need a copy into an aligned buffer. We took 15 ms between
commits. An idle gateway still commits at once.

Three wrong guesses:

- **Padding the journal** ahead, so that a sync need not write the inode, gained nothing measurable: 0.96 system cores
  against 0.87 on `close`, and 0.90 against 1.02 on `storm`. Preallocating segments gained nothing either.
- **A backlog should go through the page cache**, since it will be read back. Commit 7ece19d did that. For one pair
  with a backlog it moved 2.0, 2.3 and 2.4 Gbit/s, and always writing direct moved 3.7, 5.0 and 3.4, in alternate runs.
- **Removing a segment is free.** It costs little CPU, but freeing 1.5 GB a second stalls the disk. Renaming unused
  segments and writing over them (88e0d6b) took p99 on `close` from 317 and 285 ms to 146 and 114, in alternate runs.

What is left on `close` is about 2.9 cores for both ends. One pair is limited by its one writer at each end, which was
busy 90% of the time: at 10.8 Gbit/s on tmpfs, and at 5.3 on the disk, which serves both ends. On tmpfs, runs of that
build gave anything from 2.5 to 13.2 Gbit/s as the load on the machine changed.

## Three lanes

At 10 Gbit/s on tmpfs the sender's one writer was busy 95% of the time, mostly in giving the file new pages. More
threads on one file would take turns at its lock, so the store fills up to three segments side by side. A chunk goes to
the first lane with under 4 MiB queued, so a store that keeps up still has one file to sync. The journal already says
where each chunk lies, and the format did not change. A write of under 2 MiB is done by the job that syncs it, which saves two wake-ups
for each commit.

There was little else to cut. With `close` at 12 Gbit/s the disk took 18.25 GB for 9.03 GB of batches stored at both
ends, 1% more than the bytes themselves. At 6 Gbit/s, writing and syncing are 8% of the gateways' CPU, and SHA-256 is 15%.
The receiver cannot skip that hash, since it signs for the bytes. The checksum was 2 to 4% with the SSE2 code in Debian's static
xxHash, and is 0.6% compiled for AVX2.

Past the rate that the disk holds, nearly every byte misses the 64 MiB in memory and is read back: 8.3 GB of reads beside
those writes. Holding uploads back until their session can send them would save about half of that, but a spool exists to
take batches that cannot be sent yet. It was not tried.

## Telling a torn write from a flipped bit

A log that stops at its first bad record drops confirmed batches when one bit flips. One that refuses any bad record
cannot start after a power loss. Groups are synced one at a time, so only the last can be torn, and a sound frame after
a bad one proves damage. That leaves the last confirmed group undefended, so an empty frame is written after each sync,
and the next group goes over it. Appending the next group after it would be wrong: both would be unsynced at once, and
a power loss could keep only the later. The test flips every third bit of a journal in turn.

After a failed sync Linux keeps the bytes readable and marks them clean, so a restarted gateway could trust records
that no later sync will save. Every start therefore writes the journal afresh.

## The index is in memory

A name takes 312 bytes at a sender with a signed head of its own and 177 at a receiver, and 96 more while its bytes are
kept. A million of the sender's kind take 0.39 s to snapshot, on the gateway's thread, and 1.9 s to load. The first
default limit was a million names. But the busiest bank of `close` sends a fifth of all batches, over a million on an
average day, so it would have been refused within a day. The limit is now 16 million, and such a bank needs some 4 GB
for a week of names. An index on disk would remove that cost. It was not built.

## A stall every 30 s

Hostile `close` at 6 Gbit/s on disk had a p99 of 2.1 to 3.3 s on five seeds, and I put it down to the disk being full. But 4.5 Gbit/s was little
better, and runs of 20 s were fine. Nearly all the slow batches fell in the same two seconds, when the device showed 4 GB of discards. Every
gateway was punching holes in segments that would have emptied, and been written over, a moment later. A segment now sits out its first
round. The same five seeds then had a p99 of 0.48 to 0.73 s.

## No copy before a direct write

A direct write takes pages that are whole in memory, so every byte went through an aligned buffer, long after it had left the cache.
An upload is aligned already, but a received chunk lies anywhere in its generation. Copying it while it is hashed would only have made
the copy cheaper. Instead the chunk moves on the disk: it starts as far into a page as it lies in memory, and only its ragged ends are copied. The
journal already gives each chunk's offset, so the format stands. The gap averages 2 KiB for each generation or upload, and chunks under
64 KiB get none. Nor do those on the simulated disk, where addresses must not change a seed's story.

Long chunks are also read back directly, into the buffer that is sent. Short ones stay with the page cache, whose reading ahead a backlog of
them needs. One pair on one disk moved 6.6 Gbit/s at 6.4 CPU-s/GB, against 4.5 at 7.7 for the release before, in one run each.

## What a commit costs

Forty threads that only commit 256 KiB, 2,000 times a second in all:

| Segment, journal | CPU-us a commit | Waits for the disk |
|---|---|---|
| Growing, growing | 401, 439 | 6.7 |
| Preallocated, padded | 374 | 6.1 |
| Written over, growing | 395 | 6.1 |
| Written over, padded | 426 | 6.0 |
| Written over, padded and direct | 338 | 6.0 |
| Written over, no journal | 217 | 3.0 |

A wait costs some 60 us, and no layout avoids one, which explains why padding gained nothing. It seems that ext4 with no journal writes the inode at
each sync for its time alone, so each file takes a write, its inode and a flush. A commit of 3 MiB costs only a third more.
What is left is to commit less often, or to have one log.

## Does the store of 0.3.0 write or sync more?

One run of hostile `close` at 6 Gbit/s had carried 2.3 Gbit/s on disk and 4.5 on tmpfs, where 0.2.0 carried 5.0 on disk. So both releases ran 10 s of it in turn, three
times, on a quiet machine whose disk writes 1.3 to 2.1 GB/s, with every call counted by a preloaded library. These are medians.

| | 0.2.0 | 0.3.0 at 652b33f |
|---|---|---|
| Written to segments, for 14.57 GB at both ends | 14.66 GB in 17,556 calls | 14.67 GB in 16,909 |
| Syncs of segments, and of journals | 15,941 and 16,137 | 15,463 and 15,977 |
| Other syncs, as of ledger pages and maps | 4,695 | 6,321 |
| Read back | 1.0 GB | 2.1 GB |
| CPU-s of gateways, and of relays | 120 and 132 | 120 and 171 |
| Carried, Mbit/s | 5,260 | 4,273, and 4,193 in one run on tmpfs |

It does not, and the gap between disk and tmpfs did not come back. The rate is lost to the relays' processor time, and the longer backlog is then read back.
The low figure was probably that machine's disk: beside other work a like machine wrote 0.56 GB/s, which is just what 2.3 Gbit/s writes.

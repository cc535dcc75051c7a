# One sync for each commit, and no wait for a lone client

## The problem

One client that sends 3 kB batches in turn got 66 a second, on a disk that appends and syncs 600 to 1,000 times a second. Commits were 15 ms apart whoever waited.
Each also synced three files in turn: its segment, and both files of the journal. The plan for this work said two.

All figures are from a 32-core virtual machine that other work kept at a load of 70 to 480, on ext4 with no journal. Only runs made in turn are compared.

## Layouts

Only the system calls of a 3 kB commit, 200 of each in turn, at a load of 480:

| Layout | Mean, ms |
|---|---|
| One append and its sync | 3.5 |
| One direct append and its sync, as with a trailer | 4.0 |
| A segment, and then two journals | 9.4 |
| The same, with `sync_file_range` on both journals first | 8.3 |
| The same, over blocks that were written before | 5.9, and 7.5 with both |
| The bytes in both journals, and no segment | 6.4 |
| Three direct writes over old blocks, and one sync | 3.0 |

The last is safe only where a sync flushes the whole device and nothing is copied on write, so it is out.

**Chosen: a copy of the frame follows the commit's chunks, in the same write.** It has the cost of one log, which [the first design](store-layout.md) turned down for its slow start and its copying forward.
The journal stays the index, so neither comes back: a start reads at most a second of trailers and 8 MiB more.

- The frame still goes to both files at once, unsynced. Keeping it in memory would save four writes to the page cache. But after a mere kill, damage to the last chunk would then pass for a torn write.
- The last trailer may have been written and never synced, or its sync may have failed. So a start writes its chunks again before it trusts them.
- A batch could hold a false trailer if its author knew the salt, which used to follow from the time and the snapshot. It is now random.
- A trailer for every commit with chunks took 14 MB where a test allows 11, with ids of 200 bytes on batches of 100. So records over a quarter of their chunks go the old way. Those with no chunks, such as a lone receipt, pay two syncs.
- A group's members keep three syncs, since a member on 0.3.3 must be able to take their copy over.

**Given up.** For up to a second, a commit's records are synced in one place, not two. A power loss in that second, together with damage to that trailer or to the last commit's chunks, can pass for a torn write.
The gateway then has an old disk, and catches up as one does.

## When to wait

A commit waits for the last only if that one was shared.

| How "shared" is told | One client in turn, in times one append and sync |
|---|---|
| Always, 15 ms | 66 a second, so 10 to 15 |
| Calls more than 100 µs apart | 2.47 |
| The same, and a receipt that nobody awaits waits for another commit | 2.44 |
| Calls in different turns of the loop | 1.23 |

I first blamed the receipts' commits. But one request asks twice, and on a busy machine those calls were over 100 µs apart, so the client paced itself.

I feared that more commits would cost the close CPU. The quiet close at 3 Gbit/s, in memory, in turn:

| Interval | CPU-s/GB | p50, ms | p99, ms | Of three copies |
|---|---|---|---|---|
| 15 ms | 45.1, 43.3 | 121, 122 | 535, 546 | 0.480, 0.479 |
| None, or from 2 ms | 45.2, 42.0 | 103, 105 | 538, 545 | 0.479, 0.478 |

So the median gains, and the p99 does not. One pair of runs at 6 Gbit/s, with the machine saturated, was worse with the new rule: p99 10.9 s against 9.1, and it failed its verdict.
Its gateways spent 12% of their time on first touches of memory, so that pair settles nothing.

## The disk under the close

Forty threads that write past the cache and sync each write:

| Write | New blocks, GB/s | Written over, GB/s |
|---|---|---|
| 256 KiB | 1.59, and 1.37 after `fallocate` | 2.58 |
| 1 MiB | 1.81 | 2.24 |
| 4 MiB | 2.02 | 2.45 |

The close at 6 Gbit/s writes 1.5 GB/s, since the lab puts both ends of every session on this one disk. That is 83 to 94% of what it gives for new blocks, before any backlog is read back.
The quiet close got 1.35 to 1.5 GB/s from it, with the disk 95% busy, and carried 4.9 Gbit/s with a p99 of 7.6 s. The hostile one got 1.1 to 1.3 GB/s, and carried 3.4 with a p99 of 15.7 s.
Uploads are taken at the full rate, so the whole shortfall falls on deliveries.

**Not built: smaller segments.** They would be written over sooner, which is 20 to 60% faster here and spares tmpfs its fresh pages. But that helps only with the lab's retention of seconds.
With a day's retention, a segment is reused after a day whatever its size.

# An audit log that follows the store

**The problem.** A line was written with each answer and never synced. So a crash left an accepted batch with no line, no line had a hash, and anyone could edit the file.

## Complete after a crash

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Sync a line before each answer | A second sync for every commit |
| Put the lines in the store's journal | A new record in the replicated format, and a coordinator has no store |
| **Copy batches from the store, and keep a mark for each outbox** | The store is already synced and has each hash. It does not know the token, so a crash can lose *who* for half a second |

In a group, a new owner with only its own marks would log a week of names again. Owners therefore send their synced marks to the others every 5 s. A message that is lost costs only repeats.

A line for each batch would be about 330 bytes, so 50,000 batches a second would fill the kept gigabyte in a minute. One line for up to 1,000 batches takes about 130 bytes each. That is still under three minutes at that rate, so a hub must raise `api.old_audit_files` or copy the files away.

## The head

One unsynced head can be ahead of the log after a power loss, which looks just like a removal. One synced head leaves the last seconds open to removal. So there are two: the latest counts only
within its boot of the machine, and the other follows a sync, which runs in the background every 10 s while there are new lines.

## What it costs

`bench/gateway/small_batches.py many --clients 3 --dir /dev/shm`, with the clients and all nodes on four cores of a machine whose load was over 100. It never reached 50,000 a second there, with or without the log.

| Measure | Result |
|---|---|
| `perf` of the sender, in a run of 37,700 a second | The log has 24 of 1,037 samples on the loop, and 14 of 618 off it. That is 2.3%, or about 0.5 µs a batch on the loop |
| Batches a second, in turn with a build that lacks it | 20,201, 27,317 and 29,220 without. 20,366, 18,762 and 27,571 with |
| The sender's CPU-µs a batch in those runs | 31.2, 30.9 and 37.0 without. 37.8, 52.4 and 47.5 with |
| The receiver's, which copies no batches to its log | 17.0, 15.2 and 20.0 without. 19.2, 24.0 and 23.8 with |

The runs in turn are worse than the profile explains. Their two builds differed in other commits too, and the receiver slowed as well. The profiled run, on a later build with the log, took 33.0 µs.
Two adjacent commits on a quiet machine would settle it, and that has not been run.

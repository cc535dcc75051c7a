# Hot folders: where they run, and when a file is complete

The rules here for completeness and order were [later replaced](explicit-hot-folders.md).

## A client, not a part of the gateway

The first sketch put them inside the gateway, on the custody of batches. They became `relaymesh folders`, a client of
the HTTP API, before any code was written, so this choice has reasons and no numbers:

- A bank's folders are often on NFS or SMB, where any call may block for minutes. In a process of its own that stalls
  one peer's thread, and not the loop that carries every session.
- The gateway's unit can then be denied the bank's file system, and the folders' unit the gateway's key.
- `relaymesh receive` needs the same crash-safe collector, so it is written once.

The price is one more unit, and one more copy of each byte over loopback.

## When is a file complete?

| Test | Catches | Misses |
|---|---|---|
| Temporary names | Writers that rename | `cp`, and any program that writes in place |
| Unchanged for a while | Writers that keep writing | One that pauses for longer: a slow SFTP upload, a report that waits on a query |
| inotify's close-after-write | Those too | Whatever happened while the process was down, and the first of two writers |
| A read lease (`F_SETLEASE`) | Any open writer, at the moment of the move, with no state to keep | Other users' files without `CAP_LEASE`, and network file systems |
| A marker file | Everything | Nothing, but every writer must be changed |

The first default was the first, second and fourth together. It sent a dead writer's half file with a receipt, and then refused the whole one as
`id_conflict`. On FUSE a lease does not see a live writer either. No test but the writer's own word tells a finished file from an abandoned one, so the
default is now that word: a rename that inotify reported, or a marker no older than the last write. The quiet time is the opt-in, `--settle`.

The price is that a rename during downtime leaves no trace, and the file waits with a notice. Comparing change and write times would guess at it, but
`chmod` after half a write looks the same. Taking files therefore has its own thread, and needs no gateway.

One file in 20,000 was stranded in a benchmark. Each scan renewed the watch, and `inotify_add_watch` replaces the mask of an existing one. Against a thread
that did nothing else, 335 of 500,000 renames were lost, and none with `IN_MASK_ADD`.

The lease is held across the rename, and read again after it: a writer that opened the file in between is waiting on
the lease, and gets its file back. The upload checks the file's change time after every piece, and breaks the
connection before the last byte if it moved.

## Used names

Submitting under the name and changing the id on `409` lets later files overtake, since `After` accepts any known id. So ids are looked up first, and the
choice is recorded in the file's name in `sending/` before it is submitted. Whatever the gateway then has under that id is this file, so a retry is no duplicate.

## Speed

Each file used to cost its own round trip, commit and folder syncs. They now go in groups of up to 512, on 64 connections, with the files' syncs side by side.
`bench/gateway/files.py`, with 3 kB files in both directions at once on one ext4 disk, on a machine with a load average near 40, in single runs:

| Files a second | 0.2.0 | In groups |
|---|---|---|
| Hot folders, each way | 46 | 1,197 |
| `send` | 66 | 2,485 |
| `receive` | 109 | 3,049 |

The last receipt was filed 0.06 s after the last file arrived, against 2.1 s. One `syncfs` for a group was not tried: it would wait for every other program's writes.

A submission waits for a commit, and those are 15 ms apart, so 64 connections capped the rate. There are now up to 256, and one group's receipts are filed while the next is sent.
On a quiet machine that took `send` from 2,507 to 3,352 files a second, and the folders from 1,162 to 1,461 in the one run of three that the benchmark's own writing of files did not hold to half that.
It now writes them beforehand. Beside other work the folders then moved 1,436 on disk, and about 2,000 on tmpfs. The sending thread was the limit: it took 420 us for each file, in four
calls through libcurl. Asking three of the four from two threads gained 5 to 18% in four pairs of runs, to 1,512 on disk and 2,260 on tmpfs. A look-up of many ids in one call is the next thing to try.

| Other commands, on a quiet machine | 10,000 files of 3 kB | One of 2 GB |
|---|---|---|
| `send` | 3.0 s | 31 s, over links of 1 Gbit/s |
| `receive` | 2.6 s | 4.8 s |
| `receipt verify`, of one | 13 ms | 2.1 s, which is the hash |
| `store check` | 0.12 s | 1.7 s. Before it read ahead it did 540 MB/s, on a busy machine |

`bill` takes 18 ms for two banks, and 0.24 CPU-s for a day of `close`.

## Order

Change time, not modification time: `mv` and `cp -p` keep an old modification time, and the bank means the order of
arrival. A listing is no snapshot, so it can show a later file and miss an earlier one. The scan therefore stops at the
first file that has not settled, and does not skip it.

## Exactly once, when the reader removes files

"Rename into the inbox, then record the position" shows a batch twice if the process dies in between and the bank has
imported and removed the file meanwhile. "Record, then download" loses it. So batches are synced in a private folder,
then the cursor is written, then they are renamed. After a crash, what is still staged has not been shown.

## A mistake found by reading

The dispatcher submits a file again when the gateway no longer knows its id, which is right after a lost disk. After a
fork it would have sent the very batch that the operator had just chosen to drop. Files in doubt now move to `failed`
as soon as the fork is seen. Folders that miss the fork [learn of the drop from the gateway](bugs/folders-resend-dropped.md).

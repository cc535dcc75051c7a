# Many files in a request

## The problem

The hot folders made five requests for each file, and kept up to 256 in flight. Requests overtook each other, so the client had a window, a second thread and a shared budget,
and `send` looked up every id to keep repeats apart from new files. They moved 1,514 files a second against an aim of 2,000, and `src/bank` had 4,027 lines against 3,762.

## The changes

Every figure here is from `bench/gateway/files.py`, with both banks, six relays and the driver on four cores that other work shared, at load averages of 45 to 155.
The same step varied up to fivefold between runs, so only runs in turn say anything. Each number is one run.

| Change | Lines after it | Before | After |
|---|---|---|---|
| [One contract for lost files](who-vouches-for-a-lost-file.md), and no recorded names | 3,925 | | |
| 14eb709: one request at a time, for up to 1,000 files | About 3,955 | `send` of 3 kB: 2,278 a second on tmpfs, 2,315 on disk. `receive`: 3,313 and 2,582 | 4,794 and 4,416. 3,232 and 3,416 |
| a910027: the folder is the queue, and a file is hashed once | 3,809 | With the row above, hot folders on disk: 1,025, 1,098, 570, 1,039. On tmpfs: 863 | 1,792, 795, 570, 547. 1,269 |
| Missing and new files are fetched in one way | 3,760 | | |
| 66c85c6: an arriving batch is hashed on a second thread | 3,762 | `receive` of 2 GB: 3.7 and 3.3 s | 2.6 and 2.7 s |
| 66c85c6: an answer's JSON is in one arena | | `send` of 3 kB: 10,971 and 10,108 a second | 13,487 and 10,898, which is within the noise |

The gateway changed too between the first two comparisons' builds. Later, at a steadier load, the hot folders were timed again on disk, in turn with the build before all of this:

| With 8,000 files | Before | After |
|---|---|---|
| Files a second, each way | 849, 1,491, 1,687, 795 | 1,857, 2,185, 2,300, 1,875 |
| CPU-s of the whole run, with its set-up | 39, 23, 22, 32 | 20, 17, 17, 19 |

With the default of 20,000 files they then moved 2,486, 2,363, 1,750. The driver's own renames take over half of the time. No quiet machine was tried.

We expected the new requests to shorten the client. They did not, since multipart bodies and the single form for 0.3.3 cost what the window had.
The lines came from the dispatcher, which kept five states for each file and had to know when its queue might differ from the folder.
It now lists the folder at each step. That costs time in proportion to the backlog, so a step that can only wait does so for ten times its listing.

## Against the floors

In seconds, on tmpfs. The larger two are with `--mbps 5000`. Sending includes the whole mesh, on the same four cores.

| | 10,000 of 3 kB | 1,000 of 1 MB | One of 4 GB |
|---|---|---|---|
| Floor: hashing | 0.2 to 0.9 | 1.0 | 4.5 to 6.3 |
| Floor: copying | 0.5 | 0.6 | 3.0 |
| curl, submitting | 0.9 | 5.9 | 21.8 |
| `send` | 2.1 | 5.0 | 20.3 |
| curl, reading with no check | 0.3 | 1.7 | 4.5 |
| `receive`, before its second thread | 3.1 | 4.3 | 8.3 |
| Hot folders, both ways at once | 7.9 | 15.4 | 52.9, at a load over 200 |

`receive` spent 3.1 s of its 8.3 hashing, 3.5 writing and 1.2 reading, one after another, and that was mended.
Small files are furthest from their floors, but their profiles are flat. A bank's folders take 0.83 ms of processor time to send one file and receive another on ext4, four fifths of it in the kernel.

| Not done | Why |
|---|---|
| `send` hashes while it uploads, which would save a fifth of 4 GB's time | The digest goes in a header. Without it, a file that changes through a mapping would be delivered. [Done since](hashing-on-the-way.md) |
| One `syncfs` for a group | It waits for every other program's writes |

### On all 32 cores

One run, beside other work, and with the same sizes. It ran out of time before the last two cells.

| Seconds | 10,000 of 3 kB | 1,000 of 1 MB | One of 4 GB |
|---|---|---|---|
| Floor: hashing | 0.19 | 1.4 | 4.3 |
| Floor: copying | 0.26 | 1.1 | 3.5 |
| curl, submitting | 0.78 | 4.6 | 12.0 |
| `send` | 1.46 | 5.5 | 17.1 |
| curl, reading with no check | 0.09 | 1.4 | 5.1 |
| `receive` | 1.43 | 2.9 | |
| Hot folders, both ways at once | 2.46 | 9.1 | |

For the larger two, `send` took about as long as curl and the hashing together. It now hashes the next files while a request is out, which does nothing for one file.
On four busy cores, 600 files of 1 MB took 3.2, 5.6 and 5.7 s before, and in turn 2.7, 5.9 and 15.4 after. The load rose throughout, so only the first pair says anything.
Small files are still furthest from their floors. Three tenths of the commands' own time goes to renaming and removing files, and a fifth to JSON.

## Two limits

`send` took a paused writer's half file. It now honours `NAME.sha256`. Refusing a file that is open for writing would need no checksum, but breaks programs that flush, send and then close.

`receive` may print a path twice, and no contract can mend that: a line in a pipe and a record on a disk cannot be made together. Recording first would lose a path instead.

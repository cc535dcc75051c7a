# Channels

## The problem

A 2 kB payment took 77 ms alone, and 137 s behind a 2 GB file on uplinks of 100 Mbit/s. Two applications could not share a peer, since one collected the other's batches.

## Where they divide

A channel is one more outbox and inbox, with its own book. The question was only where their streams meet.

| Option | Why not, or what it gave |
|---|---|
| A session for each | Not built. Each would have its own handshake, plans, tests and acknowledgements, and they would compete for the rate |
| Channel tags in custody's records | Not built. Every rule of recovery would have to learn of channels |
| **Lanes between custody and the transport** | Custody sees what it saw before. The transport gained two calls, and a fair queue for unsent frames |

Frames are placed only as a generation is cut. The transport reads 4 MB ahead, which is 0.35 s at 90 Mbit/s, so a queue above it could not have met the target.

A stream starts bare, and turns to frames at an offset that the first named lane's question states. So a new map needs no new handshake, and a session with no channels sends what it always did.
Simulator seeds 1 to 24 gave 2,076 batches in 2,150 generations, 117 recoded and 14 resent, both before and after.

## A full inbox

| Option | |
|---|---|
| Credit for each lane | Not built. A window small enough to leave the others room would limit a lone large file, and each acknowledgement would grow |
| Drop what has come, and send it again | Not built. An inbox that hovers at full would pay for a window with each batch |
| **Pause the lane, and park what was on its way** | Nothing is sent twice. It takes up to 256 MiB, beyond which the lane does hold up its session |

## Behind a large file

`channels_bench`, on virtual time: links of 100 Mbit/s and 10 ms, 0.1% loss, z = 1, five payments a second. One at a time on an idle session they take 44 ms (p99 52).

| File, uplinks | Longest generation | The file, Mbit/s | With no channels | Payments' p50, ms | p99 |
|---|---|---|---|---|---|
| 2 GB, two | As the plan has it | 89.8 | 90.0 | 115 | 138 |
| 300 MB, two | As the plan has it, or 40 ms | 89.6 | 89.8 | 104 | 127 |
| | 20 ms | 89.7 | | 98 | 117 |
| | 128 KiB | 88.9 | | 81 | 101 |
| 400 MB, three | As the plan has it, or 40 ms | 178.8 | 179.3 | 113 | 141 |
| | 20 ms | 177.4 | | 102 | 144 |
| | 128 KiB | 176.6 | | 74 | 94 |

A wrong guess: real processes first gave a p99 of 289 and 438 ms, which was taken for generations of 1 MB, and 4959384 has a limit of 20 ms. But plans already keep them short on slow links, and with the limit the same runs gave 402 and 359 ms.
That machine had over 100 processes waiting for its 32 cores: the file went at 64 Mbit/s with or without channels, and at 58 beside payments. The limit was removed.

`bench/channels/behind_bulk.py` has real processes. One more starved run gave 307 ms, and once the file could reach its full rate, one run each gave:

| File, uplinks | The file alone, Mbit/s | Beside payments | Payments' p50, ms | p99 | Idle p99 |
|---|---|---|---|---|---|
| 400 MB, two | 89.9 | 89.9 | 126 | 153 | 128 |
| 700 MB, three | 179.9 | 180.0 | 132 | 157 | 122 |

## Under attack

Channels did not bring the p99 of small batches in `close-hostile` under 0.5 s. One pair of runs on a busy machine, seed 11, 12 s:

| Small batches | p50, ms | p99 | Bill, of three copies |
|---|---|---|---|
| With the rest | 975 | 10,939 | 0.526 |
| On their own channel | 1,276 | 9,733 | 0.517 |

The cause was not isolated. Lanes share one ordered stream, so a generation that must be resent delays them all.

## Found on the way

- A frame of one byte kept its whole generation in memory, and counted as one byte of credit. Small shares of a buffer are now copied.
- A new channel's empty book would have accepted a firm that the session's other books knew for a stranger.
- Likewise it took a receipt from a site that had been taken over. At each map and start, a session's books now take the latest era that any of them knows.
- `?channel=` with an unset variable read the unnamed channel. It is refused.
- `/readyz` counted named channels, so one that a peer had yet to hear of took a healthy gateway out of service.

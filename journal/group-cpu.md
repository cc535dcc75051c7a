# A group's processor time

## The problem

Three members took 3.5 to 3.8 times a lone gateway's CPU, against a goal of 2.5. This is `small` at 500 Mbit/s for 15 s, with 1,500-byte packets and stores in memory, on a machine that had other work.

| Gateways, CPU-s | Lone | Three members | Floor for three |
|---|---|---|---|
| Sleeping and waking, in the scheduler alone | 1.6 | 8.2 | |
| OpenSSL and libsodium. The rise is TLS between members | 2.1 | 6.6 | 2.8, with the fastest AES-GCM |
| Writing to tmpfs | 1.3 | 4.1 | 3.9: three copies |
| `sendmsg`, `recvmsg` | 1.7 | 6.4 | 3.4: four more crossings of TCP |
| In all | 11.1 | 39.2 | About 16 |

A message between members woke four threads: the loop, a sending thread, a hearing thread and the other loop. OpenSSL 3.0's AES-GCM has no VAES, and ran at 2 GB/s here. Its records also cost three copies.

## What was tried

The four ran side by side on `small` at 300 Mbit/s, once. The relays took 0.53 to 0.55 cores in each.

| In order | Gateways' cores | Times a lone one | p50, p99 ms |
|---|---|---|---|
| A lone gateway | 0.48 | | 67, 247 |
| Three members | 1.70 | 3.5 | 77, 259 |
| Their connections are on the loop | 1.45 | 3.0 | 77, 280 |
| TLS makes only the handshake. Each message is sealed from its pieces, and opened where it was read | 1.27 | 2.6 | 73, 255 |

Not built: TLS in the kernel, which this one lacks, and our own records in TLS's format. Those would have needed no second form for 0.3.3, but one more copy, since a record's end is not a message's.

**One sync for each commit**, as [a lone gateway has](one-sync.md), was built (cce075b) and removed. I expected it to matter most on a disk. But a receipt's commit has no chunks, so it syncs the journal anyway,
and every commit still waits for the sync of its position. Side by side on `wan` at 300 Mbit/s, once:

| Gateways' cores, and p50 in ms | In memory | On disk |
|---|---|---|
| Lone | 0.73, 32 | 0.81, 42 |
| Three members | 2.33, 37 | 2.93, 67 |
| With trailers | 2.40, 38 | 2.81, 60 |

That is not worth the loss of a way back to 0.3.3.

## What is left

Quiet `close` at 2.5 Gbit/s, before clients went straight to the owner, took 142 CPU-s in its 120 members. Writes to tmpfs were 18, the members' sockets and cipher about 28, forwarded requests about 12,
heartbeats about 10, and first touches of memory 8. An idle member takes 1.25% of a core, half of it in wake-ups. Skipping the review after a heartbeat with no news would save under 1% of the whole, so it was not built.

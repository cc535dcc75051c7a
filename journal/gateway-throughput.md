# One pair of banks at 10 Gbit/s, within 500 MB

All runs are `bench/gateway/pair.py` or `large_batch.py`: two gateways, three relays, 40 Gbit/s links, z = 1, 16 MB
batches on tmpfs unless stated. The machine had 32 cores and other work on it, at load averages from 18 to 500. Rates
varied twofold between like runs at the higher loads, so only pairs run back to back are compared. Memory varied less.

## The first limit was not the CPU

The first run moved 6.1 Gbit/s, peaked at 524 MB, and sent 147 generations with a thin surplus with no fault present.
Sampling the sender's queues during one batch showed 95 MB in flight on a 4 ms path, and up to 43 MB queued for one
link. Two stripes decode and are acknowledged, so the window never feels the third, whose queue is shed.

| Sender, at a load of about 340 | Peak | Thin generations |
|---|---|---|
| Waits for an uplink that is behind | 341 MB | 0 |
| Caps the window's slack at 24 MB | 294 MB | 6 |
| Both | 250 MB | 0 |

Both were kept. On a quieter machine, with the wait in place, the cap took a run from 3.9 Gbit/s and 409 MB to 5.7 and
289.

A wrong guess: that glibc's arenas, one for each of some thirty threads, held the memory. One arena did take a 2 GB
batch from 476 to 341 MB while the queues were full. Once they were short it made no difference (288 against 289 MB),
so the allocator's default stays.

## Many uploads at once

When 750 batches of 4 MB fall due in 0.4 s, reading all of them side by side gives each a buffer, and none is numbered
and sent until nearly all are in. The turnstile reads eight for each peer, oldest first.

| Two runs each | Gbit/s | Median to a receipt | Peak |
|---|---|---|---|
| All at once | 7.0, 6.3 | 2.3, 2.6 s | 911, 936 MB |
| Turnstile | 8.5, 9.4 | 1.5, 1.3 s | 424, 386 MB |

With 16 MB batches at 10 Gbit/s, where few overlap, it showed no gain, and was nearly removed. A turn ends after 250 ms
whatever happens: otherwise eight slow clients, or eight huge batches, would stop their session's other uploads.

## Reading downloads ahead: no gain

Keeping four chunks read ahead of the socket (commit 1dbb844) should overlap the disk with the network. Reading 1 GB
took 1.5 and 1.8 s with it, and 1.5 and 1.8 s without. It was removed.

## Then the loop

At 7 Gbit/s the sender's loop used 1.06 s for each GB, three fifths of it in `sendmsg`, and 10 Gbit/s allows 0.8.

| Who copies into the sockets | Gbit/s | CPU-s/GB, both gateways |
|---|---|---|
| The loop | 7.0, 6.9 | 7.2, 7.5 |
| A worker, for each large flush while the loop is busy (as in commit 4cd88bd) | 8.0 | 7.9 |
| A thread for each link (`link_threads = 3`) | 8.6, 9.9 | 7.8, 8.0 |

With workers, 22% of the sender's loop was in the kernel's locks, most likely to wake them, and the receiver's loop
became the limit. With link threads, 15 s at 10 Gbit/s held once in three tries (9.97, p99 298 ms). The other two
reached 8.1 and 8.2, and one of them had 8 thin generations. Offered 14 Gbit/s, it moved 9.8, so there is little to
spare. With both gateways on one disk it moved 4.5. SHA-256, once at each end, is the largest single cost, at 15 to 22%
of a gateway.

## Small batches pay for wake-ups

With the API's sockets on other threads, switching between threads was 19% of the sender and 42% of the receiver.

| API threads, at 3,300 batches of 3 KB a second, two runs | CPU-us a batch, both gateways |
|---|---|
| None | 145, 131 |
| 1 | 187, 199 |
| 4 | 200, 203 |

Large uploads need the threads, so a connection now stays on the loop unless the loop is busy when it arrives. These
runs were on a saturated machine, where no core has to be woken. On a calmer one, that rule cost 230 us at this rate,
and 170 at 10,000 a second.

## Then 10 Gbit/s by default

The sections above are of the first release. With its defaults, a profile showed two threads at their limit: the
sender's loop, 57% of it in `sendmsg` and 22% in waking other threads, and the store's one writer. Runs here are single,
on the shared machine, with 20 Gbit/s offered for 3 s unless stated.

| Step | Gbit/s |
|---|---|
| The first release, 10 offered | 5.0, 8.4 |
| Three write lanes ([store-layout.md](store-layout.md)), and `link_threads = 3` as it was (in 4b0477f) | 8.5 |
| Only sending on the link threads, and the changes to workers below | 18.0 |

- **Reading on a link thread gained nothing.** The loop's copy out of the thread's chunks took 1,049 samples, and
  `recvmsg` straight into the frames had taken 967 at a lower rate. So only sending moves, through a second descriptor.
  It can then move at any moment when nothing is unsent, and a link under 1 Gbit/s never pays for it. That is what made
  link threads fit to be the default.
- **Workers** are woken one at a time, each by the one before, and the last to rest goes first. The loop used to pay for
  every wake-up.
- **A download stayed on the loop for good**, because its connection had arrived while the loop was idle. It was a third
  of the receiver's loop. Moving a connection with its TLS state between threads was not needed: a connection that keeps
  finding the loop busy is closed after an answer, and its successor lands on a thread.

The limit is now the receiver's loop, half of it in `recvmsg` for all three stripes. Taking that off the loop needs the
frames to be cut on the other thread. It was not built.

### A faster sender thinned the surplus

Once the receiver was the slower end, half of the runs broke promise 4 with no fault present. The relays' queues towards
the receiver peaked at 14, 12 and 33 MB: it made four reads of each link in a turn, and the links did not give the
same. Two stripes were acknowledged, and the third was shed at 32 MB. With at most about 256 KiB from each link in a turn,
four runs had no thin generation and no queue over 15 MB, where two of four had failed. 128 KiB did as well, but would
halve what a long turn takes from a link with small frames.

That did not cure it everywhere. On another machine, two of nine runs still had thin generations (6 and 14), both while
its host kept its processors waiting. At these rates 32 MB is some 60 ms of one stripe, so a pause of one relay or link thread is
the likely cause. A link's queue would have to be bounded by time, or the window would have to feel the slowest stripe.

### On a machine that ran nothing else

It had 32 cores without GFNI or AVX-512. The two builds ran in turn, three times each.

| | First release | Now |
|---|---|---|
| One pair on tmpfs, 10 Gbit/s offered | 4.2, 5.8, 5.7 Gbit/s | Thin, 8.1, 8.3 |
| One pair on one disk | 5.4, 4.8, 5.5 Gbit/s | 6.2, 6.1, 4.9 |
| `storm` at three times its rate, batches a second | 19,200, 15,600, 18,700 | 18,000, 26,800, 24,400 |
| Its generations resent | 504, 759, 800 | 2, 0, 2 |

## Memory under overload

`close` at 12 Gbit/s on one disk took the busiest gateway to 1.2 GB. A heap profile of 893 MB in use showed:

| Holder | MB | Bound now |
|---|---|---|
| Decoded generations that wait for the disk | 633 | The receiver's credit ([overload.md](overload.md)) |
| Uploads, and the store's recent chunks | 130 | One turnstile of 24 MiB for all peers, and 64 MiB |
| Chunks read ahead for 39 sessions | 65 | One budget for all |
| 16 KiB read with each waiting request's head | 41 | 4 KiB |

The old turnstile was no bound. It was for each peer, let uploads under 512 KiB pass, and ended each turn after 250 ms, so
a slow disk let everyone in. Now only the wait for the client counts against a turn.

The rest was memory that had been freed. Large buffers are taken by whichever of some thirty threads has the job, and
each thread's heap grows to its own peak.

| One pair, 20 Gbit/s offered | Peak, MB | CPU-s, both gateways |
|---|---|---|
| glibc, keeping up to 64 MB free in each heap (00ace38) | 547 to 602 | 41 to 42 |
| Keeping 8 MB | 410 | 48 |
| Keeping 1 MB | 308 | 54 |
| Two heaps | 306 | 40 |
| **One `BlockHeap` for buffers of 32 KiB and more** | 235 to 247 | 36 to 51 |

Two heaps would have been one line. But the loop would then share a lock with the planner's threads, which run at the
lowest priority, and in one pair of runs of `storm` the busiest gateway took 22% more CPU.

With that done, the bytes in use stayed between 310 and 405 MB throughout the overload, while glibc's heaps still
grew to 144 MB around 25 MB in use. The likely cause was each segment's aligned 2 MB write buffer, which now comes from
the `BlockHeap` for one write at a time.

## A storm starved the links

At three times its rate, `storm` fills the busiest gateway's loop, at 40 to 50 µs for each batch in or out. The profile is flat:
`malloc` and `free` 16%, signatures 9%, SHA-256 8%, waking threads 8%. Past that point it collapsed, because a turn of the
loop took every waiting request, thousands of them, and only four reads of each link. Generations were shed and resent.
New requests now get a millisecond of each turn.

| `storm` at six times its rate, shared machine | Batches a second | Resent | Re-plans |
|---|---|---|---|
| Every waiting request in each turn | 25,000 | 302 | 1,616 |
| A millisecond of them | 36,000 | 0 | 39 |

A wrong guess: that hand-offs to the API's threads were the loop's main cost. Small bodies now come with their heads, and
a turn's answers go to a thread together, but the loop's time at three times the rate went only from 4.7 to 4.5 s, which is
within the noise.

## Forty gateways on `close`

At 6 Gbit/s on disk the gateways took 7 to 8 cores, and the aim was half. It was missed: the changes below save about a
fifteenth. The machine was shared, and like runs differed by 20%, so the measure is the gateways' CPU over the relays' in the same run.

The gap to one hot pair was smaller than it looked. In that hour the pair took 7 to 8 CPU-s/GB itself, where it had taken 4. And the
profile is flat. This one is of a quiet run after the first three changes, in cores:

| Work | Cores | What bounds it |
|---|---|---|
| Sockets | 1.3 | Four copies of a byte or more, 0.5 in all, and about 33,000 calls a second |
| SHA-256, once at each end | 1.1 | The latency of the processor's instruction |
| Tags 0.5, decoding 0.3, encoding 0.15, AES-GCM 0.25 | 1.2 | Four products a byte for every node of the plan, and cold caches |
| Commits, 2,000 a second | 0.7 | Six waits for the disk each ([store-layout.md](store-layout.md#what-a-commit-costs)) |
| Sleeping, waking and interrupts, beside those | 0.6 | 40,000 switches a second in all |
| `malloc` and `free` | 0.35 | No caller makes over 5% of the calls |
| Ed25519 | 0.2 | A signature and a check for each session in each commit |
| The protocol, HTTP and the lab's shaping | 1.6 | No function is over 0.04 |

| Change | Effect | Kept |
|---|---|---|
| Chunks are written and read with no copy | The copy before a write fell from 0.18 cores to 0.02 | yes |
| The loop hashes and codes for itself until it is overworked | 44,000 switches a second to 38,000, a ratio of 0.76 to 0.74, and p99 332 to 288 ms, in one run each | yes |
| A rare collection shares a commit | Lost in the noise. A test shows the commit that it saves | yes |
| The kernels [fetch ahead](field-kernels.md#cold-inputs) | Coding fell from 0.23 or 0.30 of the time of SHA-256 to 0.18 | yes |
| Commits 30 ms apart | A third fewer writes and a ratio of 0.76 to 0.74, but a median 14 ms longer | no |
| Gathering input as a busy relay does, or `SCHED_BATCH` for workers | 0.78 each, where unchanged runs gave 0.76 to 0.81 | no |

On three seeds of `close-hostile`, in turns, the ratio was 0.81, 0.83 and 0.82 without the four and 0.76, 0.79 and 0.76 with them.
One pair on tmpfs, offered 14 Gbit/s, moved 12.7 and 10.9 before the second change and 12.9 and 11.5 after. `storm` at three times
its rate fell behind on that machine either way, with a p99 of 4.4 and 5.5 s before and 5.4 and 2.7 s after.

The loop used to count as busy after 2 ms awake, which is one batch of a megabyte or two. So a gateway with time to spare sent its large
batches from thread to thread, and lost its connections to the API's threads for good. It now takes 30 ms at over half load.

**Two streams of SHA-256 at once** would halve the cost of the bytes that find a partner. But 56% of the bytes are in batches of over a
megabyte, and most gateways see less than one batch between commits. By a rough count under half of the bytes could be paired without a new wait,
which is 3% of the gateways. intel-ipsec-mb pairs only whole messages, so it would take a hash of our own. It was not built.

## On datagram links

On a quiet machine a pair that is offered 10 Gbit/s moves about 6, at 8.0 to 8.6 CPU-s/GB. The goals were 20 and 3.5. This profile is of 1.3 GB on the shared machine, in CPU-s/GB:

| Work | Sender | Receiver | On the loop |
|---|---|---|---|
| SHA-256 | 0.8 | 0.8 | Little |
| Writing to tmpfs, most of it for fresh pages | 0.75 | 0.75 | No |
| Reading back what has left the cache | 0.5 | 0.1 | No |
| HTTP's sockets | 0.9 | 0.4 | A little |
| Links' sockets | 0.65 | 0.3 | The reading |
| Links' encryption | 0.25 | 0.2 | Yes |
| First touches of buffers | 0.8 | 0.8 | A seventh |
| Tags, coding and sealing | 0.3 | 0.25 | The tags |
| All | 5.9 | 4.2 | 1.1 and 1.3 |

The receiver's loop is the limit, and 20 Gbit/s allows it 0.4. Checking tags is 0.05 of it, and the copy in decoding is about as much on other threads, so neither was moved.
It would take reading and opening each link on a thread of its own. And hashing, storing and sockets alone are over 3.5, whatever the protocol does.

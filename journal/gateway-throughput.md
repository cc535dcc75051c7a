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

# The packet path: what a cold relay still had to give

[A relay's CPU](relay-cpu.md) has the earlier trials, and [Links on threads](links-on-threads.md) the gateway's side.

## The problem

Hostile `close` at 5 Gbit/s took 44 CPU-s/GB on a crowded machine. Each byte crosses eight links. The second profile also has a few changes to other layers.

| Relays, CPU-s/GB | Before | After | Floor |
|---|---|---|---|
| The links' cipher | 4.1 | 2.2 | 1.1, in the cache |
| `sendmsg`, `recvmmsg` | 3.6, 1.7 | 3.3, 1.5 | 0.8 for both, in whole trains |
| Sleeping and waking | 1.6 | 1.4 | |
| `malloc` and `free` | 1.8 | 1.7 | |
| All else, with no function over 0.5 | 11.8 | 11.2 | |
| In all | 24.6 | 21.3 | About 3 |

Half of that time is in relays that use under 5% of a core. They wake with cold caches, and seldom have two things to do.

## Each change by itself

Variants ran side by side on four busy cores, on `small` at 150 to 300 Mbit/s with 1,500-byte packets and 0.1% loss. Most are single runs, and 3% is noise.

| Change | Relays' CPU | Kept |
|---|---|---|
| One pass of AES and GHASH, with buffers fetched ahead (bc84dfa) | 0.94 | Yes |
| Fewer acknowledgements at light loss (df17173) | 0.95. On the close 0.97, with 7% fewer switches | Yes |
| And no prompt ones until a backlog has lasted 20 ms | 1.00 of that | No. Three tests of narrow or spent links failed |
| Trains read two at a time (f5308be) | 0.99. A hot relay: 1.00 to 1.33 CPU-s/GB, against 1.26 to 1.37 | Yes |
| Control frames may wait for data to ride on (16d500a) | 1.3% fewer sends on the close | No |
| Naps of 5 ms in a relay that wakes often | 1.05, with 6% fewer switches | No |
| Code on shared huge pages, by 2 MB alignment | 0.99, 0.98. With `MADV_COLLAPSE` 1.03, 0.91 | No |
| The heap on huge pages | 1.01, 1.07 | No |
| mimalloc, jemalloc | 1.28, 1.08. Gateways 1.02, 1.03 | No |
| glibc with a larger thread cache and no fast bins | 1.04 | No |
| Bare free lists for all under 512 bytes, which never give memory back | 0.96. Gateways 0.99 | No |

The last row is about the most that an allocator could gain on this load, so most of the path's small allocations stay. Link-time optimisation had gained nothing before, and was not tried again.

**The cipher.** In the cache, sealing went from 0.105 to 0.079 CPU-s/GB, and opening from 0.088 to 0.074. I had expected 0.04 for each, from the peak rates of the two units. The larger gain on the close
is in cold memory. Steps of 4, 5, 7 and 11 vectors were alike. Sealing a train's datagrams one by one took 0.084 to 0.097.

**Acknowledgements.** At 0.1% loss every busy link had "lost something lately", so it acknowledged every 20 ms, asked twice for each hole, and hurried after each repair. Those habits now begin near 0.4%.
Under that, a lost last packet with nothing behind it waits up to 105 ms longer, and so does the finding of a silence.

## Small sockets on a busy host

With Debian's stock buffers, a fast link's socket fills while its reader waits for a processor. These are single runs of `far` over the kernel's own stack, in turn.

| | Mbit/s | p99, ms | Socket drops | Bill / optimum |
|---|---|---|---|---|
| Before all this | 1,429 | 1,393 | 94,580 | 1.035 |
| After | 1,415 | 1,347 | 91,984 | 1.027, with 471 frames shed |
| Overflow of up to 7% is reported as received, so the rate holds (9b3df06) | 1,428 | 1,413 | 124,895 | 0.94, so surplus went missing |
| **Readers ask for time slices of 0.3 ms** | 1,462 | 700 | 29,224 | 1.031 |

On hostile `close`, whose sockets are large, short slices did harm in one pair of runs: a p99 of 4.7 s against 2.3, 41.0 CPU-s/GB against 39.6, and 12% more switches. So only a node with small sockets asks for them.

| With everything, side by side with the build before | p99, ms | Bill / optimum |
|---|---|---|
| `wan` | 371, against 382 | 1.057, against 1.067 |
| `uneven` | 143, against 1,173 | 1.082, against 1.064 |

## Thin generations on the last link

Saturated runs had lost symbols on the link into the largest bank. One at 9 Gbit/s showed two causes, and both were the lab's attackers. Symbols waited 4.6 s in a relay that meanwhile forged for a second, and left
while the bank was still deaf to it. And a relay that stopped delaying gave its link all that it had held at once, which closed it. No link closed there for want of a processor,
though [one could](links-on-threads.md#a-link-that-closed-for-want-of-a-processor).

## Links that close after a `stall`

On a machine that had other work, two of three hostile closes had thin generations. Those that the report explained were waiting for a link that closed. A third run's logs showed five links
closing 1.5 to 3.6 s after the attack `stall` had ended, each for want of repairs. On virtual time, a full link holds up to 9 MB and may repair 15. Whenever its rate returns to the rented one in the outage,
it spends up to 6 MB before any answer can slow it.

A limit on repairs with no word of an arrival, at a sixteenth of a window and 400 kB a second, failed: all ten seeds still closed, and two tests of narrow lines broke.

Closing was the right end for a link with 9 MB of holes and 8 kB a second to fill them. The fault was in getting there: neither new bytes nor repairs counted what the holes would still cost.
Now savings are reserved for each hole, new bytes in flight follow what is left, and repairs go earliest first, so that each one that arrives frees its reserve. The allowance is as it was, and so is what a bad neighbour can take.

| Twelve seeds at each of 1, 10 and 40 ms | Closed | Seconds to deliver all, once the spells end |
|---|---|---|
| 2,000 Mbit/s, before | 35 of 36 | |
| After | 0 | 0.6 to 3.7 |
| 200 Mbit/s, before | 0 | 0.3 to 1.6 |
| After | 0 | 0.3 to 2.7 |

That version still closed at 200 Mbit/s and 40 ms if the load went on, in 17 of 20 runs: the lost flight was larger than the savings. Three changes brought that to none of 120 over all six links.
The first 16 KiB may spend the reserve, a closed hole frees 1.5 times its size, and a link with full savings keeps what its flight earns. In all, a neighbour still gets no more than a fifth of the new bytes, the first savings and the trickle.

Outages that follow each other before the link has earned its savings back can still close it. It has then lost over a sixth of what it sent.

# A relay's CPU and memory

All figures are from a 32-core virtual machine that other work kept busy, where the same run varied twofold from one
minute to the next. So variants ran at the same time and were compared with each other. Two copies of one variant
then agreed within about 4%.

## Where the time goes

I expected copies and encryption. For one hot relay that is right: at 3 Gbit/s, `perf` gave `sendmsg` 29%, the field
kernels 27% and `recvmsg` 14%.

For 600 relays it is wrong. On `close` at 2 Gbit/s they took 5.6 cores and woke 51,000 times a second: 110 us a wake-up.
The kernel's two copies were 6% of that, and the field kernels 6%. System calls were 42% in all. The rest was
spread over hundreds of small functions, with even `clock_gettime` at 1.3%. That is the mark of cold caches: two thirds of the
relays wake less than 90 times a second, and hundreds of other processes run in between.

A chain of processes that only call `epoll`, `recv` and `send` shows the floor. A frame cost each hop 56 to 63 us at 2 KB,
and 58 to 60 us at 32 KB. Confined to 4 cores it was 38 us, and to one core 17 us. So what counts is the number of frames,
far more than their size.

## epoll, Asio or io_uring

`bench_waits` (commit f591c17, since removed) is that chain. Its io_uring hop is the best case: one system call
sends, waits and receives, with deferred task work.

| us a frame | epoll | Asio | io_uring |
|---|---|---|---|
| 40 hops on any core, 2 KB, two runs | 56, 63 | 55, 62 | 58, 57 |
| the same, 32 KB | 60, 58 | 59, 58 | 65, 60 |
| 10 hops on one core, 2 KB, median of three | 25.1 | 26.9 | 26.5 |
| the same, 32 KB | 32.1 | 34.0 | 32.5 |

Entering the kernel is not the cost, so io_uring saves nothing, and containers often forbid it. Asio is within 7%. I had
expected more, and speed alone would not justify a loop of our own. It stays because one small readiness interface,
`io::Stream`, then carries links, TLS, HTTP and the lab's shaping alike, and Asio stays out of the build's time.
Beast still parses HTTP heads. Its 1.81 chunk parser failed an assertion on a last chunk that arrived a byte at a time,
so chunks are read by our own code.

## What was tried on a mesh

`small` at 400 Mbit/s, which loads each relay about as the close does. Cores are for all 40 relays.

| Change | Result | Kept |
|---|---|---|
| glibc keeps freed memory (`WarmHeap`) | page faults 18,800 to 1,900 a second; 0.63 to 0.57 cores | yes |
| HTTP connections stay on a gateway's loop unless it is busy | gateways' wake-ups 4,100 to 3,000 a second; 0.52 to 0.48 cores | yes |
| Input taken only on a 1 or 2 ms tick while it is dense (commit dca443b) | *more* wake-ups, since many naps ended with nothing to do; 0.52 to 0.53 and 0.55 cores | no |
| A timer due within 5 ms also serves input | 9% fewer wake-ups, 2% less CPU | no |
| Timers held to a 4 ms tick as well, at 1 Gbit/s | 24% fewer wake-ups, 9% less CPU, p99 211 to 239 ms. On `close` at 2 Gbit/s, no gain | no |
| Reno in place of BBR | no gain, though 4 to 17% on the bare ring of `bench_links` | no |
| Code on huge pages, in a program with no PIE | 8% less CPU, but no address randomisation, and 30 MB resident | no |
| Heap on huge pages | no gain | no |
| `close` confined to 14 cores | 5.6 to 5.4 cores, in separate runs | no |

Reading 4, 64 or 256 KiB past the end of a frame made no difference either (74, 74 and 76 us a frame in `bench_links`).

Gathering wake-ups was my best guess, and it failed twice. A wake-up that is saved leaves its frames, and their cold
paths, to be paid for in the next. What remains is to send fewer frames.

## A second look at the cold relay

Separate runs differ too much, so each variant ran on a share of the 600 relays in one run of `close` at 2 Gbit/s. Each
share's CPU was divided by that of the same relays in a run with no variants. Two shares with the same code differed by 4%.

| Variant | CPU | Note |
|---|---|---|
| Link-time optimisation | 1.00 | |
| glibc linked statically | 1.01 | 2 MB less resident |
| The 684 hottest functions placed together | 0.98 | |
| No address randomisation | 0.97 | |
| Heap on huge pages, or a larger thread cache | 0.99 | |
| mimalloc | 1.14 | 1.2 MB more |
| jemalloc | 1.06 | 2.4 MB more |
| Reno, or delayed TCP acknowledgements | 1.02, 1.01 | |
| `SO_RCVLOWAT` set to the rest of the frame | 1.00 | No fewer wake-ups |
| `SCHED_BATCH` | 0.91 to 0.93 | But 0.99 for a whole mesh on a quiet machine |

None was kept. I had expected a gain from the code's layout, since the first function after each system call costs a microsecond or two.
No system call is wasted either: in a second the whole mesh made 88,000 waits, 63,000 reads and 45,000 writes, and under
1,100 `epoll_ctl`. In a relay, 45% of the time is the kernel's, and waking the next process is the largest item at 11%.

## Wake-ups with no frame

A chain of 100 dependent loads, in 400 processes that each woke 100 times a second, showed what a cold miss costs here:

| The lines lie | ns a load | If all are prefetched first |
|---|---|---|
| Anywhere in 2 MB | 493 | 63 |
| The same, on a huge page | 287 | 26 |
| In 12 pages | 210 | 19 |

So I expected much from fewer steps through memory. Again the variants shared one run, of `close` at 3 Gbit/s, with the relays dealt out by their load.

| Variant | CPU | Kept |
|---|---|---|
| Heap on huge pages, aligned this time and checked in `smaps` | 1.01 | no |
| Code on huge pages, with address randomisation | 0.96 to 0.98, and 5 MB more resident | no |
| Tables indexed by node in place of trees, and a station's few inputs held inline | 0.98, 0.98 | yes |
| Messages built on the stack | 1.00 | no |
| The tables, near timers in a heap of their own, and the change below | **0.93** | yes |

The profile stayed flat: no user instruction outside `malloc` and the return from `epoll` had 1% of it. What helped was to count wake-ups by
their cause, which I had never done. In a second of the hostile close, relays woke 53,000 times for a socket, 18,000 for the lab's shaper, and
**11,000 for a station's timer**, nearly always to do nothing. Each plan at each relay forgot old generations on its own schedule, and a mixer's
deadline stayed armed after its inputs were in. The first of those starts after 7 s, so my short runs had hidden it. Stations now forget
at the same moments, and a met deadline is cancelled.

Two more ways were measured, and left out. Placement was switched every 2 s within one run at 4.5 Gbit/s.

| | Gain | Why not |
|---|---|---|
| Each city's relays pinned to one core | 8 to 17% of the relays' CPU. Pinning at random, or to any 14 cores, gave little or nothing | It helps only the lab, and a core that fills delays a whole city |
| Busy sessions wait up to 100 ms for company, where their route leaves that time (commit 0542d2b) | 15% fewer generations and a bill of 0.4786 against 0.4796, but 14.6 and 14.6 cores against 14.4 and 14.9. Larger generations take plans with more links | The median wait rose from 100 to 133 ms |

## Against HAProxy

`bench_relay` offers 6 Gbit/s, in turns, to a relay that verifies and recodes for 50 sessions and to HAProxy with TLS on
both sides. The aim was half of HAProxy's CPU for each GB. It is met in some runs and missed in others.

| Frames | Machine | Relay, CPU-s/GB | HAProxy | Ratio |
|---|---|---|---|---|
| 128 KiB | every core busy | 0.68 | 1.56 to 1.64 | 0.44 |
| 128 KiB | mostly busy | 0.81 to 0.89 | 1.63 to 1.88 | 0.47 |
| 128 KiB | some cores idle | 1.05 to 1.13 | 1.49 to 1.75 | 0.65 |
| 32 KiB | some cores idle | 1.33 to 1.38 | 1.61 to 1.87 | 0.75 |

The relay costs more when the machine has idle cores. In such a run, 16% of its time was at the lock release that follows
waking a neighbour, 60% was in `sendmsg` and `recvmsg` in all, and 22% in the field kernels. HAProxy never reached
6 Gbit/s on its one thread, so it never slept. With 32 KiB frames the relay's core was full at 5.7 to 6 Gbit/s.

Reading 256 KiB at a time, letting 1 MiB queue in the process and in the kernel, and serving both of the relay's outputs
from one thread of the benchmark each changed nothing beyond the noise.

### Gathering, for a busy relay only

On a quiet machine the ratio was 0.86 to 0.93, and the core was full at 2.6 to 5.4 Gbit/s. That machine has no GFNI, which I noticed
only at the end. The [echelon recoder](field-kernels.md) halves the products of this benchmark. Then, in CPU-s/GB on a quiet
machine, with six rounds each:

| Variant | Median | Kept |
|---|---|---|
| Echelon recoder alone | 1.19 | yes |
| Reno in place of BBR | 1.24 | no |
| Reno, and `SO_RCVLOWAT` set to the rest of the frame | 1.23 | no |
| Input taken once a millisecond, with larger writes and a short first read | 1.13 | in part |
| The same with Reno | 1.04 | no |

On a busy machine Reno saved 18%, since BBR arms a timer between the segments of a frame. On the quiet one it saved nothing
alone, and with `SO_RCVLOWAT` it cost the whole mesh's relays 8 to 13%. The choice stays the host's.

With variants side by side on a busy machine, gathering saved from nothing to 11% in four trials. It failed on cold relays because
their naps ended empty, and a loop that is awake a third of the time has no empty naps. The first version napped with input
waiting, and at 2 ms it carried only 4 Gbit/s, so the loop now looks first. Writes of up to 1 MiB gained 1 to 3% more, but would let a
slow link take that much past the fair queues.

In all, four runs against four on the quiet machine gave 0.48 to 0.64 of HAProxy, with a median of 0.60 against 0.89. With GFNI, on a busy
machine, it is 0.51 at half a core. Over 60% of what remains there is `sendmsg` and `recvmsg`, which HAProxy pays too.

A later try changed the nap to 2 and 4 ms, read up to 1 MiB from a link in a turn, and prefetched the recoder's rows. None showed beyond the noise, on
either machine. The same build gave 0.51 and 0.70 minutes apart, and the whole difference was in waking the neighbours and copying from them, which
varies with where the host puts the processors.

### Over datagram links

A relay now also opens and seals every byte, and recodes over GF(2^16). These are three rounds on a crowded Zen 5, with 6 Gbit/s offered. For packets of 1,500 bytes, run the benchmark under
`unshare -n`, after `ip link set lo up mtu 1500`.

| Packets | Relay, Gbit/s | CPU-s/GB | HAProxy, CPU-s/GB | Ratio |
|---|---|---|---|---|
| 64 KiB | 5.4 to 5.9 | 1.28 to 1.38 | 2.21 to 2.29 | 0.58 to 0.60 |
| 1,500 bytes | 3.7 to 4.2 | 1.61 to 1.76 | 2.33 to 2.51 | 0.69 to 0.74 |

Neither is half. With large packets, the kernel's copies and wake-ups were 38% of the relay, the field kernels about 20%, and the cipher about 13%.

## More than one core

`bench_relay` offered more than the relay can take, two runs each. Rows 1 and 2 took turns, and so did 3 and 4.

| | Gbit/s | CPU-s/GB |
|---|---|---|
| One thread | 8.8, 5.4 | 0.89, 0.83 |
| A busy loop hands each large send to a worker (commit 4cd88bd) | 8.5, 7.8 | 1.46, 1.15 |
| One thread | 13.0, 11.3 | 0.61, 0.70 |
| Sockets live on 4 threads (`link_threads`) | 20.4, 17.2 | 0.86, 1.08 |

Handing over single sends is stop-and-wait: each takes two wake-ups, which cost as much as the send. Threads that own
their sockets, with 2 MiB in flight each way, do raise the top rate. They cost 40 to 50% more CPU for each byte, and one
thread already carries the whole close's rate, so they are off unless asked for.

For the same reason, the loop runs a compute job itself unless it is busy.

## Memory

A lab relay on `small` held 17.5 MB when idle, of which only 2.2 MB was its own. The rest was the program's code, which
the kernel maps in large runs around each page that is touched.

| Step | Resident |
|---|---|
| At first | 17.5 MB |
| Link only the GCM functions of intel-ipsec-mb: the program's code goes from 25 to 13 MB | 15.8 MB |
| Keep start-up code together, which mold does not do unasked | 13.2 MB |

That left a plain relay of `stretch` at 15.7 MB, since its map is larger. Linking libstdc++, {fmt} and spdlog
statically brought it to 13.4 MB (`bench_idle_relay`).

## Datagram links at 6 Gbit/s

Hostile `close` on 32 Zen 3 threads, in cores, with the machine full. Each byte crosses eight links, so they carry 6 GB a second.

| Relays, 15.7 cores | Cores | At best |
|---|---|---|
| The links' [cipher](link-cipher.md) | 2.5, from 3.7 | 1.5, at its speed in the cache |
| The kernel's two copies, and ours | 1.6 and 0.5 | About 1 |
| Field kernels | 1.3 | |
| Waking and switching | 1.5 | |
| The rest of the kernel | 2.9 | |
| The rest of our code, with no function but `malloc` over 1% | 5.3 | A tenth of that, in a relay whose cache is warm |

Gateways took 11.2 and the lab's own clients 2.3. So the work on the bytes alone is about 7 cores in the relays and 6 in the gateways, and **10 cores for the whole mesh is out of reach on this CPU.**
In a second, relays made 126,000 sends, of which 20,000 were acknowledgements and 21,000 control messages, and woke 70,000 times.

What breaks first is the busiest gateway. Its loop ran for 64% of the time, and waited for a processor for all the rest. A benchmark's first run on a fresh virtual machine is also far worse than the next,
with 6 more cores in the kernel. Touching the memory first cured that.

These are single runs of quiet `close` at 6 Gbit/s, whose p99 varied from 1.6 to 2.8 s with no change:

| The lab's relays | p99, s | The gateway's wait, s in 9 |
|---|---|---|
| As they were, at niceness 6 | 1.6 | 3.4 |
| `SCHED_BATCH`, alone or with other lengths of slice | 4.6, 1.3, 3.5 | 3.4 to 3.5 |
| `SCHED_IDLE` | 1.4 | 0.8 |
| Niceness 19 | 0.9 | 1.5 |
| `SCHED_BATCH`, and kept off 8 or 14 of the processors | 1.0, 0.9 | 2.9, 2.4 |

The lab now keeps the relays of a crowded mesh off a quarter of the processors. Niceness 19 would starve them beside any other program.
Giving a busy gateway's sends to its link threads at any rate gained nothing: p99 3.1 s against 1.9 in the hostile close.

**One wake-up for each datagram.** In the lab, loopback woke the receiver at once, and its shaper's timer woke it again when the datagram was due. The sending relay now sets the receiver's
timer itself, and the socket is not watched. On `wan` at 600 Mbit/s, in two pairs of runs on a crowded machine, relays slept 9,200 times a second against 11,000, and gateways 3,700 against 4,900. Both took about 6% less CPU.

A gateway on one core beside six busy loops stalled for up to 2.7 s, and once for 7. Its loop was in `brk`, `mmap` or a lock of `malloc`. That points to a planning thread, at niceness 19, that lost its processor while it held the lock.
Niceness 10 did not help. Niceness 4 left one such stall in three runs against six, but planning would then outrank the lab's relays, so it was left.

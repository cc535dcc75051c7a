# Links: paced datagrams in place of TCP

## The problem

Every figure of 0.2.0 came from a lab that delayed frames and wrote them to loopback, so no link had a congestion window, a lost packet or a
header. On the kernel's real stack, the day's average load with 0.1% loss had a p99 of 5 to 8 s and a bill of 1.30 of the optimum. Most links
are idle most of the time, so TCP is always starting from cold, though the rate is known: it was rented.

The trials below run plain nodes in network namespaces, joined by a delay line with 1,500-byte packets that bills every IP byte. `wan` is 16
banks and 120 relays on three continents at 185 Mbit/s. `far` offers 1,500 Mbit/s across 236 ms. `uneven` has one route of 800 ms.

## Options

One link of 1,000 Mbit/s and 80 ms, each library at its best. A cold burst has a median of 100 KB, and an ideal p99 of 60 ms.

| | Burst p99 ms at 0, 0.1%, 1% loss | Mbit/s of 750, at 1% | Bill on a link a quarter as wide | Against it |
|---|---|---|---|---|
| TCP, CUBIC | 533, 3,620, late | 3 | 1.05 | |
| The same, 256 connections | 81, 439, 515 | 464 | 1.11 | Descriptors |
| TCP, BBR, 128 MB buffers | 386, 484, 888 | 732 | 1.09 | Needs root's settings |
| SRT 1.5.1 | 159, 165, 267 | 743 | 2.4 | Three threads a link |
| KCP | 74, 168, 297 | 648 | 4.3 | No back-off |
| UDT | 70, 246, 640 | 219 | 35 | Last released in 2013 |
| QUIC, ngtcp2 0.12.1 with BBR | 299, 328, 485 | 655 | 1.10 | |
| The same, at a fixed rate with back-off | 76, 143, 220 | 738 | 1.06 | Only by wrapping a private function at link time |

None gives a known rate with back-off through its public interface. So the link is our own, with a core that has no socket and no clock.

## What it gave

The p99 in ms, or Mbit/s for `far`, then the bill over the optimum. Single runs, with the package's socket buffers. The `wan` and `uneven` runs
are of the first version, on a busy machine, before the changes below.

| | TCP, 0.2.0 | Datagrams |
|---|---|---|
| `wan`, no loss | 610, 1.14 | 184, 1.057 |
| 0.1% loss | 5,256 to 8,221, 1.30 to 1.32 | 238, 1.058 |
| The same with stock buffers | | 415, 1.104 |
| 1% loss | | 310, 1.065 |
| A quarter of the map's capacity, 1.5 times its latency, jitter and reordering | | 321, 1.075 |
| `uneven`, 0.1% | | 65, 1.029 |
| `far`, 0.1% | No receipt in 50 s | 1,465, 1.029 |
| `far`, 1% | | 1,450, 1.042 |
| `wan` on eight machines, 0.1%, three seeds | 2,600 to 6,900, 1.18 to 1.26 | 224 to 284, 1.067 to 1.080 |
| The same, 1% | 32,000, 1.40 | 320 to 350, 1.079 to 1.093 |

The eight machines had real delays and 1,500-byte packets, through tunnels that share their cores, and the lab's own meters.

## What it costs

CPU. On quiet `close` at 3 Gbit/s in the lab, the relays took 5.6 cores over TCP, and 12.6 with the first datagram link. TCP acknowledges inside
the kernel, while here each acknowledgement woke a process at both ends, from cold caches. Acknowledging only every 125 to 250 ms on a link
that has lost nothing, and letting the lab hand relays their datagrams 2 ms early, brought that to 9.6 on a somewhat slower machine. The first change,
with the lab passing acknowledgements at once, took a fifth off on a smaller mesh. `bench_links` measures one hop, and with `tcp` a bare TCP stream beside it.

On `close` at 1 Gbit/s, relays then slept 290,000 times in 8 s and took 29 CPU-s, against 173,000 and 17 over TCP. A third of the wake-ups
were for acknowledgements, and many others for part of a frame. Each row adds to the one above. They are single runs on a crowded machine.

| Relays' thousands of sleeps, and CPU-s | `close`, 1 Gbit/s | `wan`, 1.5 Gbit/s | `wan`, 0.5 Gbit/s |
|---|---|---|---|
| Before | 290, 29.1 | 191, 23.1 | 93, 10.0 |
| A socket is left unread until its frame can be whole | | 182, 22.8 | 84, 9.3 |
| The pacer wakes for two thirds of a burst, not one | 279, 28.6 | 182, 22.6 | |
| An acknowledgement goes with data that goes the same way | 265, 28.3 | | |

With real 1,500-byte packets, on `wan` at 0.1% loss, the three together took the relays from 28 CPU-s to 24, with p99 232 ms against 242 and the
same bill. Sockets overflow a little more readily: 123 datagrams against none.

These gained too little to keep:

| Trial | Result |
|---|---|
| A relay that wakes often sleeps for 2 ms, whatever comes | No fewer wake-ups, since the end of each sleep is one |
| Bursts of 6 ms, or the lab's handing over 5 ms early | 5% and 7% fewer, for worse bursts or a less true lab |
| Huge pages for the relays' heap | Nothing |
| `SCHED_BATCH` for the lab's relays | 28% fewer beside other programs, and nothing when the mesh itself fills its cores |

Wake-ups are not what limits a full machine, because they merge there by themselves. On four cores that `wan` overloads, relays slept a third as often,
and took 12.6 CPU-s with these changes and 12.8 without. The largest parts were then system calls at 37% and the links' AES at 16%, and the
gateways took more than the relays. Both carried about 1,200 Mbit/s, where TCP carried all 1,570.

## A busy receiver

`far` at 1% loss carried 1,300 Mbit/s at a bill of 1.083, and full sockets dropped 62,000 to 141,000 packets. A repair made 22 to 45 MB whole at once, and the core took it all
in one call, while the next 8 MB arrived. A loop also read at most 192 packets from a socket in a turn, however long the turn was. On a long path the limit on what is in flight is no help,
since it must be several times the buffer.

So reading is now cheap and comes first. Frames wait in the link, the core gets them in slices, and acknowledgements say how much waits. A larger buffer would need root, and would only move the limit.

| `far`, 1% loss | Mbit/s | Bill / optimum | Dropped by sockets |
|---|---|---|---|
| Before, three runs | 1,300, and 1,164 at worst | 1.083 | 62,000 to 141,000 |
| After, two runs | 1,434, 1,412 | 1.048, 1.071 | None |

## One rule for loss

Repairs gave no count of loss, so two rules had been added beside the first: a cut when repairs were lost, and a doubling after it. Now a ping after each 24 repairs gives the
count, and one judge treats each cut as an experiment. After a relay had dropped all large datagrams for a second, the old rules left the link nearly dead for up to 3.5 s.
It is now back at its rate within 350 ms, whether the path passed none or 40% of its data, and for 30 ms or 3 s.

Traces of those spells showed three more faults:

- Requests for repairs used up the receiver's allowance for control packets, so it could not answer pings, and the counts stopped. They now leave a reserve.
- Any two lost pings voided the count. A flood loses pings too, so only a silence of over 100 ms voids it now.
- Five uplinks of 1,000 Mbit/s behind one card of 140 lost most of each burst. The bursts were too short to give a rate, so the links ran out of repairs and closed every few seconds:
  125 thin generations in a run of `wan`. Loss is now counted while a queue stands too, and a link that is short of repairs keeps less in flight. With both, no link closed and none was thin.

## Smaller decisions

- **Bytes are numbered, not packets.** The header stays at 12 bytes, the sender keeps no copy, and a repair can be cut smaller when the path's MTU shrinks.
- **Every byte is encrypted.** Sealing is also the copy into the datagram, and a forger on the path can no longer get a relay blamed for a bad tag.
- **A signed exchange in place of TLS.** TLS needs a reliable stream before there are keys, and keeps state for a caller who has proved nothing.
  Four datagrams take two round trips, and use only primitives that sessions already use.
- **A connected socket for each link.** Each has its own buffer and its own ICMP, so one neighbour cannot crowd out another.
- **A process starts with an allowance of repairs.** Without it, the first burst on a link that is far narrower than rented could not be repaired. A liar gets it once.

## Wrong guesses

- That six datagrams lost twice show a smaller MTU. One overflowing socket gives that at once, and a run with stock buffers fell back 112 times. The link now tests the size.
- That the one-way delay shows a queue. The simulator's clocks drift by 10%, and 51 of 300 seeds starved their links. The round trip must now agree.
- That the flight could allow for the acknowledgement's delay at the rented rate. At 100 Gbit/s that is ten times the socket's buffer, and a slow receiver lost its link.
- That samples from new data are enough. A burst of 1 MB into a path of 8 Mbit/s, rented as 1,000, was over before its first answer. Its repairs then went at the full rate until the allowance ended the link.
- That a cut which cures nothing shows that the path is out. A queue that takes part of each small burst looks the same, and the link went back to a hundred times the path's rate. It takes the lowest rate to tell.
- That a retired key must end its links. Every link of a bank then closed at once in each rotation, and it refused batches for 100 to 250 ms.

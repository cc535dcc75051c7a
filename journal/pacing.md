# Pacing between busy processors

## A sender that runs late

On a crowded machine the close had symbols that waited 5 to 9 s in a relay's queue, for links that were at their rented rate and lost nothing. That relay held over 200 MB.
The pacer kept 3 ms of credit. So a node that ran every 10 ms had a third of each link's rate, while it went on reading all that came.

A link with a backlog now keeps up to 16 ms, takes that much more from the fair queues, and sends more in a turn than a link reads in one.
On virtual time, with both ends waiting up to 15 ms for a processor:

| Rented, Mbit/s | 200 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|
| A queue of 25 ms, before | 59 | 173 | 381 | 753 |
| After | 188 | 469 | 937 | 1,772 |
| A policer's bucket of 5 ms, before. The bill is 1.028 | 59 | 161 | 366 | 747 |
| After, trying again as soon as the loss has faded | 58, 1.041 | 164, 1.043 | 362, 1.044 | 787, 1.053 |
| **After, trying again in 5 s** | 61, 1.034 | 160, 1.029 | 361, 1.030 | 764, 1.029 |
| The same, behind a queue of 5 ms | 50, 1.041 | 172, 1.032 | 373, 1.030 | 768, 1.031 |

So a path with a short queue gains nothing, and pays up to 1.3% for finding that out.

## A reader that runs late

With Debian's stock buffers a socket holds about 2 ms of a gigabit. Over the kernel's own stack, `uneven` billed 1.069 of the optimum, and its sockets dropped about 4% of the packets, which is all of the excess over the headers.
A link now takes 8 ms to fill a socket, unless its load needs more, and a relay with small sockets does not nap.

| At 0.1% loss, on a busy machine | Bill / optimum | Socket drops | p50, p99 ms |
|---|---|---|---|
| `uneven`, before | 1.069; 1.126; 1.216 on four crowded cores | 4,653; 11,509; 21,722 | 62, 98; 70, 201; 1,954, 2,973 |
| With twice the mean rate of 100 ms | 1.043 | 1,527 | 67, 196 |
| **With four times that of 300 ms** | 1.048 | 2,216 | 73, 185 |
| `wan` for 15 s, side by side, without the pace | 1.081 | 67,795 | 61, 429 |
| **With it** | 1.073 | 33,476 | 68, 429 |
| `wan`, in two busier runs with it. The old build had 1.106 beside the first | 1.129; 1.160 | 62,697; 57,293 | 87, 496; 81, 611 |
| `far`, side by side, without and with. The machine held both to about 530 Mbit/s | 1.054; 1.107 | 348,362; 392,232 | p99 33 s in both |

Twice the mean cannot grow in a sender that misses half of its turns, so the factor is four. `wan` still misses 1.05: drops are under 2% of it now, and the rest is not diagnosed. `far` needs a quiet run.

## Gateways

One run each, offered 14 Gbit/s. With 39 peers a gateway carried 11.8 Gbit/s at 9.5 CPU-s/GB. One pair carried 10.1, against 7.3 before, **with 1,254 thin generations**: one relay's link to the receiver
carried less than the session had declared, and its queue shed, which is a known issue. Sockets dropped 2.4% of the bytes, since a link of 40 Gbit/s may have more in flight than its socket holds.
Bounding the flight by the load, as the pace is, is untried.

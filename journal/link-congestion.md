# Links: the map's rate first, then CUBIC

## The problem

A link took any delay of 7 ms over its least for its own queue, and fell to 0.95 of what was delivered, again and again. On the kernel's real stack,
one TCP download on a bank's line left 3 to 5 Mbit/s of 20, and a route that grew by 30 ms left 5 of 25. Packets that took two paths 30 ms apart were repaired as lost.

`bench_paths` runs the real link in virtual time, beside a model of CUBIC. It showed the opposite fault too: behind a queue of 10 ms, the link left TCP 0.7 Mbit/s of 100.

## Options

Both new controllers take the same *counts* from `PathMeter`, and give a rate. Commit a492898 is a small model of BBR, with version 2's bound at 2% loss. It was not
tuned, and CUBIC was.

Mbit/s over 40 s, after 10 s to settle, with one seed. Beside TCP the line has 100 Mbit/s and a queue of 50 ms unless the row says otherwise, and the second figure is each TCP flow's.

| Path | 0.3.3 | BBR | CUBIC |
|---|---|---|---|
| 500 Mbit/s, 236 ms, 0.1% loss | 477 | 459 | 476 |
| 200 Mbit/s, 236 ms, 1% | 187 | 181 | 188 |
| 100 Mbit/s at 5% and 15% | 91, 80 | 29, 3 | 91, 81 |
| 100 Mbit/s, 30 ms longer, 1% | 73 | 89 | 94 |
| 20 Mbit/s, half 30 ms late | 3 | 19 | 19 |
| 100 rented as 400, 200 ms, 1% | 95 | 95 | 94 |
| Policed to 50: rate and bill | 48, 1.058 | 44, 1.058 | 45, 1.046 |
| 20 rented as 100, queue of 1 s: last round trip in ms | 48 | 22 | 746 |
| TCP, rented 30 | 4, 93 | 13, 84 | 28, 69 |
| TCP, 2 ms | 6, 91 | 47, 51 | 41, 57 |
| TCP, 40 ms | 5, 93 | 74, 23 | 38, 60 |
| TCP, queue of 200 ms | 1, 97 | 43, 55 | 35, 62 |
| TCP, queue of 10 ms | 96, 1 | 79, 12 | 52, 45 |
| TCP, queue of 3 ms | 96, 1 | 78, 13 | 86, 9 |
| Four TCP flows | 4, 23 | 56, 10 | 18, 20 |
| Nineteen | 19, 4 | 26, 4 | 3, 5 |

CUBIC was chosen, since a share beside TCP is what was asked for and it is TCP's own law. With two more seeds its share was between 0.5 and 1.5 of a TCP flow's, but for the queue of 3 ms.
What it gives up: it fills the queue of a line that is narrower than the map says, and it uses 7% less of a policer.

Plain CUBIC carries 3 Mbit/s at 1% loss ([links](datagram-links.md)). So it starts only once the path has failed to carry the map's rate, and a light loss counts only at a nearly full queue.
A path that carries what was rented never runs it at all.

## Each step

| Change | Gain |
|---|---|
| A loss counts from three quarters of the longest queue, and not from 4 ms | Narrow at 1% loss: 71 to 96 Mbit/s on the long path, and 60 to 96 with jitter. A fix of fast convergence came with it |
| Fast growth only past the rate of the last cut | Behind 10 ms, 80 to TCP's 12 became 60 to 36. A policer's bill fell from 1.071 to 1.046 |
| A slow link counts its window over the time of 24 datagrams | 1 Mbit/s on a short path: a bill of 1.36 became 1.06 |
| The receiver waits up to 200 ms for late datagrams, and only what it asks for counts as lost | Half 30 ms late: 2 to 19 Mbit/s, and a bill of 1.31 to 1.03 |

## On the kernel's stack

Three links and the kernel's CUBIC, on a `tbf` line of 100 Mbit/s with a queue of 50 ms. Mbit/s in the last 10 s of 40, in single runs.

| | Each link | Each TCP flow |
|---|---|---|
| One TCP flow, while a filling queue always cut the rate | 15 | 53 |
| The same, now that CUBIC heeds one only if no queue stood before | 19 | 41 |
| Three TCP flows, before and after | 7, 12 | 18, 20 |

Real TCP sends in bursts, which the model does not. They looked like a filling queue, and halved a link's window between losses. A link still gets only about half of a flow's share, and why is not known.

Plain nodes on a delay line at 0.1% loss, on a machine that was busy with other work. The figures are Mbit/s, the p99 in ms, and the bill over the optimum.

| | 0.3.3 | With these links alone | With the new flow control too |
|---|---|---|---|
| `uneven` | 162, 102, 1.029 | 164, 55, 1.029; 162, 78, 1.030 | 123 to 140, 626 to 1,097, 1.029 |
| `wan` | 185, 342, 1.042; 185, 311, 1.042 | 185, 400, 1.043; 185, 454, 1.051 | 185, 328, 1.042 |
| `far` | | | 1,461, 838, 1.029 |

The machine's load rose between the runs of `wan`, so they settle nothing. The other four runs of `far` were limited by the machine: 487 and 737 Mbit/s before, and 644 and 697 with these links.

## A receiver with a backlog

Past 8 MiB of waiting frames, or behind a hole, each datagram took an allocation, a node of a tree and a copy. Frames are now cut as far as the window reaches, and datagrams behind a hole share 64 KiB blocks.
The window alone, in CPU-s/GB over three runs:

| | Before | After |
|---|---|---|
| 30 MB wait | 0.33 to 0.47 | 0.11 to 0.13 |
| One datagram in 1,000 comes 3,000 late | 0.21 to 0.23 | 0.09 to 0.11 |

That is with a heap that keeps its pages, as a node's does. With glibc's defaults the second row gets worse, from 0.16 to 0.28.
The pacer also waits for a whole train. An overloaded pair of gateways took 11.2 and 11.4 CPU-s/GB with both changes, against 12.1 and 12.2. Its rate was too noisy to compare.

## Links when processors are short

Links were suspected of the close's stalls: of throttling, or of repairing what was only late. Counters inside every link cleared them. This is `close` at 2,500 Mbit/s for 15 s on 14 cores,
with 0.1% loss, the old controller, and the fix for GSO.

| | `close` | `close-hostile` |
|---|---|---|
| p99 and longest stall, s | 22.7, 20.5 | 14.4, 8.5 |
| Headers, % of frames' bytes | 2.79 | 2.79 |
| Acknowledgements, pings and probes | 0.08 | 0.07 |
| Repairs, and those that were not needed | 0.034, 0.004 | 0.22, 0.016 |
| Link-seconds with a backlog: at the map's rate | 1,220 | 895 |
| Held by a neighbour that had not read | 23 | 31 |
| Throttled | 2 | 20 |

Arrivals are stamped by the kernel, and an acknowledgement says how long it was held. So 98.6% of the round trips were within 10 ms of the map's, however long processes waited.
Of the 40 bytes of header in a packet, 28 are IP's and UDP's. There was nothing worth cutting.

## Wrong guesses

- That a path on which large datagrams pass alone, after trains have vanished, has a fault in GSO. It may simply have mended. Any bad relay could turn GSO off for ten minutes. A train of probes now decides.
- That TCP's least window of a few segments would do. Over a round trip of 5 ms that is 10 Mbit/s, and a policer of 2 closed the link.
- That growth should wait until a spell of loss had been forgotten. After an outage that took eleven slow counts. It now waits only for a clean one.

## NATs

A NAT that has lost its table refuses by ICMP, just as a host does whose process has died. Waiting longer for every bank was not tried, since a dead gateway would be noticed late.
The handshake finds out whether there is a NAT, and only those links wait.

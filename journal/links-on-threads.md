# Links on threads

## The problem

A gateway's loop read, opened and sealed every byte, and its link threads only made the last system call. That was a third of the largest bank's loop on the close, and it held one pair to 5 Gbit/s.

All figures are single runs on 32 Zen 5 threads, with a load of 80 to 230 from other work. One build took 8 to 14 CPU-s/GB within half an hour, so compare only within a table.

## The options

| Design | Result |
|---|---|
| Threads only send, as in 0.3.3 | The first two rows below |
| Threads also seal and open, and the loop keeps the connection | An earlier prototype: 8.1 and 7.4 Gbit/s, against 9.1 without |
| Each thread has its own neighbours for good, with their handshakes | Not built. Every small bank would pay two more wake-ups for each frame |
| **The loop lends a busy connection, and takes it back at any trouble** (fa3b5d7) | Chosen. Handshakes, moves and endings stay on one thread, and a quiet node starts none |

| `pair.py --gbps 14 --seconds 4` | Gbit/s | Gateways' CPU-s/GB |
|---|---|---|
| Threads that send | 5.1 | 8.5 |
| With the [new cipher and acknowledgements](packet-path.md) | 5.7 | 7.9 |
| Those, with no threads | 5.3 | 7.4 |
| Loans, to threads that nap 1 ms when busy | 7.8 | 8.2 |
| **Loans, with no naps** | **9.4** | 7.9 |

The last run went thin, since the sender's queue for its slowest link shed frames. Two at 12 Gbit/s did not. They carried 8.5 and 6.0, as the machine grew busier.
One with [short time slices](packet-path.md#small-sockets-on-a-busy-host), which a node with large sockets does not ask for, carried 10.7 of 13 at 8.9 CPU-s/GB. Slices for the link threads alone are untried.

| Hostile `close`, 5 Gbit/s for 15 s | Gbit/s | p99, s | CPU-s/GB | Switches for each MB |
|---|---|---|---|---|
| No threads | 4.4 | 7.0 | 40.7 | 228 |
| Loans | 4.8 | 3.6 | 39.2 | 249 |

The largest bank's loop went from 1.07 to 0.72 CPU-s for each GB of the mesh, with other changes between the two. It still ran only 40 to 50% of the time.

## A link that closed for want of a processor

With 39 peers over six links of 40 Gbit/s, three links into the hub closed: "it asks for more repairs than a link may send". 230 generations went thin.

Such a link has more in flight than its socket holds, so a pause loses some. The receiver then asked again every 2 ms by the clock, while the repairs lay unread in its own socket.
Each copy made that queue longer, and 100 MB of allowance went in a second. It now reads before it asks, and while it is behind, a hole gets twice that lag (8d3abbf).
On virtual time, 150 kB of loss took 905 kB of repairs before, and under 165 after.

| `pair.py --peers 39 --routes 6 --batch-bytes 4000000` | Offered, Gbit/s | Carried | Links closed | Peak, MB |
|---|---|---|---|---|
| Threads that send | 20 | 4.9 | 0 | 859 |
| Loans | 16 | 4.6 | 3 | 3,294 |
| And that fix | 14 | 6.6 | 0 | 1,487 |

## Wrong guesses

- **That a slowed link is trouble, and should come home.** Fast links are slowed by their own sockets' overflow all the time, so the loop got them back when it could least afford them.
- **That a link thread should nap as a busy relay does.** At 40 Gbit/s a socket fills in under 2 ms.

## What is left

The targets were 12 Gbit/s at 4.5 CPU-s/GB for a pair, and 20 Gbit/s for a hub. All three are missed. A pair's loops now take 0.4 CPU-s/GB each, which would allow 20 Gbit/s, and the hub's 0.54.
Sockets still overflow, by 2 to 6% of what is sent, and that holds links to a tenth or a fifth of 40 Gbit/s.

| A pair's 8.4 CPU-s/GB, both gateways | |
|---|---|
| The store on tmpfs: writing and deleting, and reading a backlog back | 1.6, 0.75 |
| SHA-256 | 1.5 |
| Links | About 0.9 |
| HTTP's sockets | 0.7 |
| First use of memory | 0.7 |
| Coding, tags and the end-to-end cipher | About 0.6 |
| Waking threads | 0.55 |

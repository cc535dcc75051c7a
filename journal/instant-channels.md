# Instant channels

## The problem

At 50 payments a second over a round trip of 16 ms, a request and its reply took 363 ms at the median, nearly all of it waiting for [company](company.md). The first payment after a silence took a second round trip for [the lease](route-lease.md).
Under attack the slowest small batches waited for resends. Each of those waits saves money for files, so the map now says which channels do without them.

## Measured

Real processes ran on four cores of a busy machine, with 0.1% loss and stores in memory. Each row is one run. The limit is the distance on the map, since such a sync takes next to nothing.

| `bench/channels/` | Limit, ms | Unmarked: p50, p99 | Instant: p50, p99 |
|---|---|---|---|
| `instant.py reply`, 50 a second, 10 s | 16 | 363, 1,083 | 24, 36 |
| The same for 20 s: alone, and with three workers | 16 | | 23, 37, and 24, 34 |
| The same on a shared disk, with four syncs on the way | | | 37, 62 |
| `instant.py idle`, 39 peers after 60 s | 80 | | 84, 87 |
| `behind_bulk.py`, beside a file that fills 100 Mbit/s | 40 | 115, 129 | 92, 114 |
| `lab run`, 2,000 a second, to the receipt | 16 | | 22, 35 |

The reader's path had no wait of its own: a poll is answered by the commit that makes the batch readable. `instant.py reply --rate 500` gave 495 ms, most likely because its one reader in Python takes a batch at a time. The last row has a native client.

The hostile close ran on virtual time, at 1.5 Gbit/s for 20 s, with batches under 64 kB on the channel (`split_trace.py --instant`, then `waits_bench`). Its links lose nothing and no processor is busy.
With no more than z faults on a session's plans, their p99 is 234 ms, which is the longest round trip on the map.

| Seed | No channel: p99, ms | Without passing a gap | Instant | Bill, of three copies | More |
|---|---|---|---|---|---|
| 1 | 465 | 929 | 241 | 0.4775 to 0.4940 | 3.5% |
| 2 | 1,168 | 395 | 242 | 0.4771 to 0.4948 | 3.7% |
| 3 | 482 | | 235 | 0.4779 to 0.4896 | 2.4% |
| 4 | 525 | | 235 | 0.4801 to 0.4959 | 3.3% |
| 5 | 462 | | 234 | 0.4732 to 0.4868 | 2.9% |

All 1,560 sessions were marked, and there were 7 to 23% more frames. An unmarked channel alone changed nothing: 466 ms and 0.4770 with seed 1.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Which routes | One to four source symbols on equal stripes that survive z+1, kept until a failure touches them | The stripes of resends. They are sought again at each change of the mesh's health, and have five symbols or more |
| Their rate | They need room for 25 Mbit/s, and take half of their bottleneck at most. The rest goes on the session's own stripes | Reserving the session's whole rate for 3% of its bytes |
| Priority | First, up to 128 KiB. A backlog takes turns | Strict priority, by which a flood of payments would stop every file |
| The lease | The usual rounds, asked for every 200 ms, so one leaves every 2 s. Between London and Tokyo that is $0.035 a month | One trace with no spares, which a single bad relay stops |
| Behind a lost generation | The receiver delivers instant frames past the gap | A second stream, with its own window, credit and recovery |
| Telling it where they are | In the sealed padding, which older releases skip and always leave zero | A frame in the stream, which a batch's own bytes could imitate |

I first thought that wider stripes and a fresh lease would be enough, as a prototype had suggested at 0.6 Gbit/s. But 108 of the 133 small batches that still took over 350 ms had a large one ahead of them in the stream.
The other cause was a hold of 2 s on all of one bank's sessions, in both runs. It comes by chance, marked or not, so part of the third column's fall is luck.

The price that `plan` gives counts an acknowledgement on z+1 routes, and a generation for each batch. A test holds it within 7% of the bill at 50 a second. At 2,000 a second batches share generations, and the bill was 0.82 of that optimum.

## Bounding a plan's time

Disjoint routes of bounded length are NP-hard to find. So `max_ms` prices time, and doubles that price until the cheapest stripes are quick enough. That pushes on every route, and not only the slow one, so the result is not proven least.
A recoded plan cannot keep a useful bound: one across an ocean decodes in 87 ms, and in 371 if a mixer is made to wait.

| The close on stripes, with each session's bound at this multiple of its quickest z+1 routes | Cheapest plans over it | Left over it | Cost | Planning, s |
|---|---|---|---|---|
| None | | | $0.0620 a GB | 0.4 |
| 1.3 | 18 | 0 | $0.0620 | 0.6 |
| 1.1 | 534 | 0 | $0.0631 | 0.8 |
| 1.0 | 1,483 | 1 | $0.0884 | 4.7 |
| 0 | 1,560 | 1,560 | | 8.4 |

## What stands in the way

- A payment still queues on a link behind a generation of its own session, for up to 60 ms of the plan's bottleneck. That is the 92 ms above. To pass it, relays would need a second queue for each session.
- A session that is held because its cut is in doubt holds its payments too.
- Of the 7 ms over the limit in the first rows, the shares of the clients, the hand-overs between processes and the syncs were not measured.

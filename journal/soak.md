# The soak

[docs/contributors/lab.md](../docs/contributors/lab.md#soaks) says what it does. Runs are on `close` (640 nodes), with a trace of 60 s repeated. The
hours use `make-workload close W --seconds 60 --mbps 1030 --seed 77`. The default seed, which the runs between them used, offers only 996 Mbit/s.

## Choices

- **Half of the relays are never killed**, since a restart hides a leak.
- **A median slope over the last two thirds, and a limit of 5%.** Both were fixed before the first run and not changed after.
- **Names are kept for 5 minutes.** At the default of 7 days they alone would grow all through the hour. At 60 s, a run on `crowded`
  that was starved of CPU fell minutes behind, retried batches whose names were forgotten, and had them delivered twice.
- **Blocks, not file lengths**, since the store punches holes. The ledger is counted apart, since it is meant to stay.

## What the trials found

A trial of 15 minutes at `55ba69d` passed every check of the promises. The mean gateway grew from 151 to 192 MB in its last 10 minutes.

| Seen | Cause | Change |
|---|---|---|
| A relay beside the attacked bank had 178 MB resident and 113 MB in use, with 37,467 plans | Each probe is a new plan, and plans were kept for 4 minutes | Plans of one route go after 15 s, in the relay and in the lab's tap |
| The two busiest gateways had 626 and 671 MB resident, with 123 and 180 MB in use | Each of 23 to 28 malloc arenas kept its own peak | Large buffers come from one heap |
| Resident sizes only ever rose | Free memory went back only when a node was idle, which these never were | It also goes back once a minute |

Done every 5 s on `close` at 2 Gbit/s, that trim took under 1 ms in the three busiest gateways and at worst 52 ms in a relay, and p99
was 263 ms against 261. One run each.

## The first hour

One run, on a virtual machine with 8 cores of an AMD EPYC, of which the nodes took 6.8. The build was `bbdf2e7` with the change of
`815bf57` on top. All 1,354,578 batches were acknowledged and read exactly, at 1,058 Mbit/s, under 7,784 faults. The report took 5 s.
**It did not pass**, for two reasons.

| Mean process | Minutes 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Fitted growth from minute 20 |
|---|---|---|---|---|---|---|
| Relay, MB | 19.4 | 19.8 | 20.0 | 20.3 | 20.5 | 4.0% |
| Gateway, MB | 63.2 | 66.9 | 71.0 | 71.6 | 72.7 | **8.9%** |
| Gateway's disk, MB | 101.9 | 106.4 | 116.4 | 117.8 | 117.6 | **8.1%** |
| Gateway's descriptors | 42.5 | 42.2 | 42.8 | 41.7 | 42.7 | none |

The relays' descriptors and disk were level. So were the coordinator's, and its memory grew by 1.3%. Its ledger reached 5.4 MB. The
largest relay peaked at 98 MB, and the largest gateway at 253 MB.

**Growth.** Most of the gateways' came at about minute 30, when a backlog showed in their descriptors, and the disk was level after it.
I did not find why they stayed higher. Memory kept creeping by about 0.08 MB a minute in a gateway and 0.02 in a relay. Over the last
16 minutes a gateway's main malloc heap rose from 31.6 to 32.3 MB. Resident size cannot tell fragmentation from a slow leak.

**Six counts of `sent_while_infeasible`.** The report lists three, all to one bank with three uplinks. One uplink's relay was wiped at
2,884 s and another paused at 2,886 s. Three senders still sent 2.17 to 2.39 s after the pause, against a grace of 2 s. The busiest of them
declared the session infeasible at about 2.4 s. The other two never did before the first relay came back at 2,889 s. So a silent second
failure was noticed too late. The machine was about 90% busy, and I do not know how much of the delay that explains.

## What grew

Reports now have the bytes in use. To see whose they were, every node ran with a preloaded `malloc` that kept the stack of one
allocation in each 128 KB, and listed the live ones every 2 minutes. These are for the mean gateway, in MB, at `471d935`:

| Holder | Minute 2 | 10 | 20 | Cause | Change |
|---|---|---|---|---|---|
| Tag keys of signed plans | 4.4 | 10.1 | 12.4 | Each session kept its last 16 plans for audits, however old. A plan has a 2 KB key for each relay | A plan that the session has left goes once relays have forgotten its generations. Then level at 1.7 |
| Search trees | 0.7 | 1.5 | 2.1 | One for each relay that a probe had gone on from, so at most the square of the map | Probes now search only from their gateway. A cache of 61 (`3341cbc`) was then not needed |
| The day's ledger page | 0.24 | 0.36 | 0.46 | A line for each link used | None. The map bounds it, and each day starts a new one |
| Floors of forgotten plans | 0.02 | 0.11 | 0.25 | Up to 16,384, each its own allocation. It was the only steady growth in relays | Flat maps, at 16 bytes an entry |
| All in use | 13.2 | 24.0 | 27.9 | | 12.2 at minute 10, and 12.8 at minute 40 |

Nothing was unbounded. The bounds were so far away that they took over an hour to reach. Wrong guesses: refined plans, the meter, the
keyring, evidence about links, and names, which are level once their retention has passed.

**Disk.** I found two ratchets by reading the store, and a test shows each. Either fits a step at a backlog that never comes down.

- Spare segments were taken oldest first, and go when unused for 10 s. A store that fills one a second thus kept up to ten in turn for
  ever. They are now taken newest first: 3 files where the test had 10.
- A lane that a burst opened took over a spare of 64 MB. If it then got under 1 MB, it was never closed. An empty one now goes within a minute.

**The gauge was wrong too.** A gateway's resident size is a sawtooth of about 20 MB, since its free buffers go back once a minute. The
samples came about once a minute too, and drifted slowly through it. Taking one a minute from a later run gives a growth of anything from -22% to
+22%, by where the first one falls. So the first hour's 8.9% and 8.1% say little, although the creep under them was real. The lab now takes
up to 600 samples. The fit and the limit are as they were.

## A trial of 42 minutes

At `e85d62c` with the flat floors, with the profiler, on 8 cores that were 83% busy. All 939,598 batches were exact and every promise held.
Gateways' memory grew by 3.6% and relays' by 1.9%, and the disk was level. **It failed on the gateways' descriptors**, which rose and fell
between 38 and 48 and were fitted at +5.5%. That run did not record their kinds.

## The second hour

At `51ba87f`, on 10 cores of the main machine, with builds and tests on the others. All 1,354,578 batches were exact, every promise held, and no honest relay was named.
Descriptors and disk were level. **It failed on the gateways' memory**, at 5.1% against the limit of 5%.

| Mean gateway, MB | Minutes 10-15 | 20-25 | 30-35 | 40-45 | 55-60 |
|---|---|---|---|---|---|
| Resident | 45.6 | 46.4 | 46.9 | 47.2 | 48.2 |
| In use | 12.9 | 13.5 | 13.8 | 13.9 | 14.3 |

That is 0.025 MB a minute in use, a third of the first hour's creep. jemalloc's heap profiles of 11 minutes, with three times the churn, showed what still rose once names had reached their retention:

| Holder | KB a minute | Bound |
|---|---|---|
| Plans that the gateway receives on | 24, unevenly | Four minutes unused |
| The day's ledger page | 19 | The map's links, and a new page each day |
| Floors of forgotten plans | 9 | 256 KB |

The page's lines were tree nodes, made all day long, so each could pin a page of memory as the floors once did. They are now in one block.

## The third hour

At `82d5981`, with that change, on 8 cores. Tests and sweeps overloaded the other 24, most of all from minute 37. Every batch was exact and every promise held, but the same work took 6.2 cores
where it had taken 4.1, and p99 was 1,067 ms. **It failed**, on three counts.

| Mean process | Minutes 10-15 | 20-25 | 30-35 | 40-45 | 55-60 | Fitted |
|---|---|---|---|---|---|---|
| Gateway, resident MB | 51.1 | 50.9 | 50.3 | 54.0 | 51.8 | +5.8% |
| Gateway, MB in use | 13.6 | 14.0 | 14.1 | 15.5 | 15.1 | |
| Gateway's descriptors | 39.0 | 40.1 | 38.9 | 46.7 | 41.6 | +8% |
| Coordinator, resident MB | 31.6 | 47.2 | 50.5 | 63.8 | 62.9 | +33% |

The gateways' step came with the outside load, and partly went again. So this run cannot say whether the flat page helped, and sharing the machine was my mistake.
The coordinator took its allocation from a cache this time. It had started at 137 MB after working one out, which may have hidden the same rise. It was level for the last 20 minutes, and I do not know what it holds.

It holds nothing. Over seven minutes of hostile `close` at 60 Mbit/s on stripes, its heap in use stayed at 11.6 MB while its anonymous memory rose from 29 to 35 MB: glibc kept what each of
the ledger's threads had freed. The relays' `WarmHeap` made that worse, at 42 MB after 90 s with 17 threads, since it raises the threshold at which an arena gives memory back. With a low fixed
threshold and a trim each minute, and those 17 threads, it stayed between 25 and 33 MB. Each figure is one run, and none is an hour.

## Hours of 0.3.0

Two soaks side by side at `f065484`, on a machine of 32 cores that builds and tests kept overloaded: `wan` at 110 Mbit/s, and `small` at 36 Mbit/s with `--members 3`.
Each had 5,394 fault events. All 132,860 and 52,821 batches were exact, every promise held, and descriptors were level in every role. **`wan` failed on memory.**

| Fitted growth of resident memory | Relay | Gateway | Coordinator |
|---|---|---|---|
| `wan` | 1.7% | **6.2%** | **5.1%** |
| `small`, groups | None | 4.5% | 0.4% |

jemalloc's profiles of 25 minutes of `wan`, with twice the churn, gave the holders. These are for the mean gateway, from minute 13 to 23:

| Holder | KB a minute | Bound | Change |
|---|---|---|---|
| Marks of the messages seen, for each boot of each node | 24 | 2 KB for each of 1,024 boots of each node, so none in effect | They go after 2 to 4 minutes. A dead boot keeps about 100 bytes |
| The day's ledger page | 19 | 160 bytes for each link and peer, and a new page each day and with each map | None. Pages that turn often enough to matter would pass the coordinator's limit for a day |
| The routes that the meter has named | 12 | 8,192 routes | None. One that expired would leave an idle session's acknowledgements off the bill |
| Budgets of control messages | 3 | Origins times neighbours times addressees | Those that have refilled go each minute |

The coordinator's heap in use stayed within 3.75 to 3.93 MB. What rose in its profile were the ledger pages that it was reading, which grow as above.

Both runs also failed on disks. That was the audit log and the coordinator's incidents, which are meant to stay, so the lab now counts them with the ledger.

A second hour, at `6f72ed6`, had the first and last changes of that table. Every promise held again, and descriptors were level.

| Fitted growth of resident memory | Relay | Gateway | Coordinator |
|---|---|---|---|
| `wan` | 4.3% | 3.2% | **8.2%**, or 2.9 MB |
| `small`, groups | 4.0% | 1.7% | 0.2% |

**Both still fail.** On `wan` the coordinator's heap in use had risen 0.9 MB by minute 32, and the rest was free memory in 13 threads' arenas. Putting the ledger's jobs on one thread was not tried.
In the groups, the mean member's disk grew by 7.2%.

A later run of 14 minutes, at 99 Mbit/s, listed the members' files every 30 s. It showed no stray copy or file. Nine tenths of a member's disk were segments: each busy shard has one or
two of up to 64 MB. Their sum rose from about 150 to 210 MB, mostly as the vaults began to fill, swung by a tenth between samples, and fell at the end. The journals crept up by 0.6 MB a minute, and each is
rewritten only past 4 MiB. Both are bounded and as large as the 7%, so they are the likely cause.

At `4f96c0a` the coordinator [writes pages on one thread](bugs/coordinator-memory-grows.md). **An hour of `wan` then passed**, on the same overloaded machine, with 248,159 batches
and 5,394 fault events. Resident memory grew by 2.4% in relays and 4.2% in gateways, and fell by 1.2% in the coordinator. Descriptors and disks were level.

**An hour of `small` with `--members 3` passed too**, at `49de54c`. A member's disk was 2% smaller at its end, and its memory level. Relays' memory grew by 4.5%, which is near the limit.
No change was aimed at the members' disks, which fits that likely cause of the earlier 7.2% without proving it. Each of these is one run.

## An hour of 0.3.1

An hour of `wan` at `825b031`, on a machine whose load went from 15 to 190, had 147,037 batches and 5,394 fault events. Every promise held, and memory and disks were level.
**It failed on the gateways' descriptors**, which grew by 2.65 from a level of 38. They rose in steps, and were level for the last quarter.
A second hour, at `11c1a29` and with another seed, passed, with growth of 0.89. It counted them by kind each minute. After the warm-up only the TCP connections moved much: about 175 in all, and up to 202 while the load was over 100. So the lab's own connections are the likely cause.

## An hour with real packets

An hour of `wan` at `6218591`, with the lab's default packets and a load of 100 to 300 from other work, **passed**. It had 147,656 batches and 5,394 fault events. Resident memory grew by 2.8% in relays,
3.6% in the coordinator, and 4.8% in gateways, which is close to the limit.

An hour at `ee0055a` **passed** too, with 146,492 batches. Relays grew by 0.8% and gateways by 2.9%, and the coordinator shrank. Its first half had a load of 100 to 230 from other work.

## An hour with workers and compression

An hour of `wan` at `40a2a483`, with `--workers 4 --payload xml` and a load of 100 to 300 from other work, **passed**. It had 241,217 batches and 5,394 fault events, and the markup shrank 3.71 times.
Relays' memory fell by 0.4%, and the coordinator's grew by 1.4%. The gateways' memory grew by 4.7% and their disks by 4.8%, which is close to the limit of 5%. Descriptors were level.
Other work filled the disk in its seventh minute. The gateways refused batches for two minutes, and lost none.

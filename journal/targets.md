# Goals against results

What this release aimed at, and what was measured. [figures.md](../docs/figures.md) has the commands. A result is the median of three runs, with the worst in brackets.
**Earlier** marks a figure from an earlier build of this release, often of one run on a busy machine. The goals of 0.3.0 are in this file at 71352cd.

The goals for speed were set on Zen 5 cores. The results for hubs, groups and single gateways are from older ones, with no GFNI, and the rates were not lowered for that, but for the groups'.

## Lose nothing and answer rightly

| Goal | Result | Met |
|---|---|---|
| No known loss or wrong answer with the defaults | No loss. One wrong answer is among the [known issues](../docs/known-issues.md), when a cut breaks on a heavily loaded machine | No |
| Real writers, `rm -r` and kills cause no half file, and collect no unread one | Earlier: [held](checks.md) for cut copies and kills. The rest was not run again for this page | For those |
| A broken cut gives `503` within 3 s, and `422` after 10 s or on hard evidence | Earlier: [1.4 s and 10.7 s](checks.md) for paused relays, and `422` in 1.5 s for dead ones | Yes, but for the first row |
| `src/bank` is 1,000 lines shorter | 818 shorter, at 3,944 | No |
| The rules for hot folders take under 500 words | Not measured | |
| Hot folders move 2,000 files a second each way | 2,215 (2,156), on disk | Yes |
| No wrong `202` or `422` in 20,000 new seeds | Earlier: [none in 10,800](not-known-yet.md) | On fewer seeds |
| Nor in 100 random maps on real processes | Earlier: 2 of 200 had one, which is the first row's | No |
| Three cases pass: [a checkpoint's retention](bugs/checkpoint-cuts-own-retention.md), [etcd's swap](bugs/etcd-swap-loses-to-itself.md) and [a dead first address](bugs/http-tries-one-address.md) | Each has a fix. Not run again for this page | |
| The hostile close gets a receipt for every batch | All, in six runs at 3 Gbit/s | Yes, at that rate |

## Carry the close on real packets

| Goal | Result | Met |
|---|---|---|
| Hostile `close`: a p99 of 0.8 s, no stall over 2 s, 0.490 of three copies | Earlier: 7.2 (19.0) s, 7.2 (17.4) s, 0.510. At 4.5 Gbit/s, 0.77 s, 1.8 (2.7) s, 0.498 | No |
| The same on disk: 1.5 s | Not measured | |
| Quiet `close`: 0.35 s, 0.478 | Earlier: 0.52 s, 0.477 | Only the bill |
| `tight`: 8 s, no stall over 2 s, 1.15 of the working relays' optimum | Earlier: 9.2 s, 1.3 s, 1.125 | Not the p99 |
| `rush`: 2 s, 0.8 s outside the rush, 1.15 | Earlier: 4.0 s and 1.086. Outside the rush, not measured | Only the bill |
| Offered twice its top rate, it carries nine tenths of that | Earlier: 7.1 Gbit/s of 12, but it broke promise 5 | Only the rate |
| Ten seeds of the hostile close, and five of each other, have no thin generation | Earlier: one of three hostile closes had two. The others had one seed each | No |
| The lab judges the bill under lasting faults | [It does](bill-under-faults.md) | Yes |
| 20,000 new seeds pass, with full links and slow processors | Earlier: 2 to 3% of overloaded seeds stall a session for over 2 s | No |
| `sending/` and `blame/` end up smaller | 7,669 lines, from 6,091 | No |
| No known issue of thin surplus or congestion is left | [Several are](../docs/known-issues.md#overload) | No |
| On real networking, `wan`, `far` and `uneven` are no slower, and bill at most 1.05 | Earlier: [`wan` 1.042, and `far` 1.029 at 1,461 Mbit/s](link-congestion.md). `uneven` billed 1.029, but its p99 was 0.6 to 1.1 s against 0.1 | The bills. Not the speed of `uneven` |

## Halve the processor time

| Goal | Result | Met |
|---|---|---|
| The hostile close takes half of 0.3.3's 34 to 44 CPU-s a GB | Earlier: 34 to 36, in three runs of two seeds at 6 Gbit/s. Not measured in turn | No |
| It holds 10 Gbit/s on one machine, with a p99 under 1.5 s | Those three had 1.0 to 1.1 s. No run at 7.5 Gbit/s was under 1.5 | No |
| On the close a gateway stays under 500 MB, and a relay under 100 | A gateway has 232 (276) at 3 Gbit/s. Relays not measured | At half the rate |
| One pair: 12 Gbit/s at 4.5 CPU-s a GB | 10.15 (10.06) at 8.95 (9.04). 0.3.3 has 5.89 at 7.79, with packets of 64 kB | No |
| That is three times rsync over ssh | `send` of one file on disk has 1.0 (0.9) times its rate | No |
| One gateway with 39 peers: 20 Gbit/s | 13.23 (13.06) | No |
| One relay on one core: 16 Gbit/s | Earlier: [4.3 to 6.3](cold-relays.md), on four shared cores | No |
| One `PUT` after another: within 1.3 times a sync | 2.7 (3.2) times a sync of 0.3 ms, or 1,205 a second. Earlier: 1.23 times, on a busy machine | No |
| One client: 20,000 batches a second, and as many read and collected | 41,034 (40,771), and 40,736 (40,320) | Yes |
| Many clients: 50,000 | 64,820 (63,923) submitted. One reader takes 42,486 | For submissions |
| Ratios to rsync, RabbitMQ and HAProxy | 1.0 and 1.36. HAProxy not measured | For two |
| Each way to move files is timed on 3 kB, 1 MB and 4 GB | [Timed](../docs/figures.md#files), with 2 GB for the largest. `send` of that takes 3.5 times its hashing | In part |

## Serve a clearing house

| Goal | Result | Met |
|---|---|---|
| `hub` passes five seeds, with a p99 under 1 s and 1.15 of the working relays' optimum | Three of three passed, with 630 (643) ms and 1.130 (1.131) of the whole map's optimum | On three seeds |
| Within 20,000 descriptors | Not measured | |
| It passes at twice the rate | Three of three passed, on traces of 15 s, with a p99 of 1.7 (3.8) s | The verdict, but not 1 s |
| At 2,500 batches a second, the bill is within 1.15 | 1.259 (1.264), where 0.3.3 has 1.364. [No floor excuses it](company.md#no-floor-excuses-it). The p99 rose from 338 ms to 606 | No |
| 1,000 peers and 20,000 batches a second, in 1 GB | 253 (280) MB before the kill, with a p99 of 1.8 (3.6) s. The loop is full | Yes |
| After a kill, busy sessions return in 2 s, and all in 5 | 7.2 (10.9) s and 7.3 (10.9) s | No |
| From 100 peers to 1,000, CPU for each batch rises by under a third | By 21% (26%) | Yes |
| An idle hub of 299 peers bills 8 GB a day | 11.5, twice. Earlier: [7.8](hubs.md#an-idle-hub) | No |
| `plan` takes 30,000 sessions in 100 CPU-s, at a cost within 0.3% | 173 (174). Earlier: [139, from over 800](planning-speed.md). The cost was not measured again | No |
| `spread` holds 24 Gbit/s on separate machines | Not measured | |

## Groups and sites

| Goal | Result | Met |
|---|---|---|
| Groups of three pass five hostile closes at 6 Gbit/s, with a p99 under 1.5 s | At 3 Gbit/s three of three passed, with 0.85 (5.1) s, on 26 cores. 0.3.3 failed all three. 6 Gbit/s was not tried | No |
| A group takes at most 2.5 times a lone gateway's CPU | 2.1 (2.2) | Yes |
| On a disk that cannot keep up, it only slows | Not measured | |
| At the close's peak a site is lost, and receipts resume within 2 s | Earlier, at 1.5 Gbit/s: [0.9 to 2.0 s, and once 3.4](sites.md). At 2.5 the machine was full, and the run failed | Not at the peak |
| With 10 GB retained, a member that returns is sent at most twice what it missed | Earlier: [205 MB for 201](mending-copies.md#with-10-gb-retained) | Yes |
| After all members lose power, service returns within 3 s | Earlier: [1.7 to 2.2 s](sites-and-power-cuts.md). With 10 GB retained, 0.38 s after kills | Yes, but not both at once |
| The history checker passes on separate machines, with real power cuts | Earlier: none of 6,706 batches was lost, but [its verdict failed](sites-and-power-cuts.md), since it ran out of time to read them back | No |
| A group is set up in 8 commands, and the manual's drill for a lost site passes under load | Not measured | |

## Channels

| Goal | Result | Met |
|---|---|---|
| Behind 2 GB, a payment's p99 is within 150 ms of its idle time | Behind 150 MB, the longest took 132 and 177 ms in two runs, against an idle median of 46. Earlier, behind 2 GB on virtual time: [138 against 52](channels.md#behind-a-large-file) | Yes |
| The file keeps 95% of its rate | Over 99% | Yes |
| On the hostile close, small batches in their own channel have a p99 under 0.5 s, for under 1% of the bill | Earlier: [9.7 s on a busy machine](channels.md#under-attack), and no rise in the bill | No |
| No batch crosses channels, under faults | Earlier: [held](checks.md), after one fix for upgrades | Yes |
| `send --all` spools 200 MB once for 299 peers, and survives kills | 209 MB of disk, in 3.1 (3.2) s | Yes |
| The stores of 0.3.3 open, and its receipts verify | Earlier: [held](checks.md) | Yes |

## The code, the manual and the checks

| Goal | Result | Met |
|---|---|---|
| Every figure is measured again or removed | All but the first table of the [rate on one machine](../docs/figures.md#rate-on-one-machine), which names its builds | In part |
| After the last change, someone who did not write the code checks each promise | [checks.md](checks.md) has each check, its commits, and what it did not judge | Up to those commits |
| No loss or wrong answer that a tester found is open, and each lesser bug has a test | One wrong answer is open, and some [known issues](../docs/known-issues.md) have no test | No |
| A mesh of 0.3.3 with groups and hot folders is upgraded under load, and loses nothing | Earlier: [held](checks.md) | Yes |
| Stores and receipts of 1fbb815 still open | Not run again for this page | |
| An hour's soak meets its limits | Earlier: [passed](soak.md#an-hour-with-real-packets) | Yes |
| Under its churn, the ledger is within 2% of the relays' counters | Not measured | |
| The cause of `mesh_bystander`'s failures is found and fixed | [A flood took most of each turn](bugs/a-flood-took-most-of-each-turn.md), and [the tests' load](ci-load.md) was unbounded | Yes |
| In a fresh clone, the demo and the tests pass, and the package reaches a first file | Not run again for this page | |

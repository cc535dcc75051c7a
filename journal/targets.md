# Goals against results

What 0.4.0 aimed at, and what was measured. [figures.md](../docs/figures.md) has the commands. A result is the median of three runs unless it says otherwise, with the worst in brackets.
**Earlier** marks a figure from an earlier build of this release, often of one run on a busy machine. The goals of 0.3.0 are in this file at 71352cd.

The goals for speed were set on Zen 5 cores. The results for hubs, groups and single gateways are from older ones, with no GFNI, and the rates were not lowered for that, but for the groups'.

## Lose nothing and answer rightly

| Goal | Result | Met |
|---|---|---|
| No known loss or wrong answer with the defaults | [A takeover whose only holder was damaged](bugs/takeover-passes-over-a-later-stamp.md) undid collections, and testers then found many more. The [known issues](../docs/known-issues.md) have those that are still open | No |
| Real writers, `rm -r` and kills cause no half file, and collect no unread one | Earlier: [held](checks.md) for cut copies and kills. The rest was not run again for this page | For those |
| A broken cut gives `503` within 3 s, and `422` after 10 s or on hard evidence | [No `202` after 1.2 s](checks.md). Silent relays: `503` within 4.0 s just after a stall, and `422` at 10.1 to 11.0 s. Dead ones: `422` within 1.4 s | But for that `503` |
| `src/bank` is 1,000 lines shorter | 818 shorter, at 3,944 | No |
| The rules for hot folders take under 500 words | 444, without their examples | Yes |
| Hot folders move 2,000 files a second each way | 2,215 (2,156), on disk | Yes |
| No wrong `202` or `422` in 20,000 new seeds | [None](not-known-yet.md). Three seeds failed other checks | Yes |
| Nor in 100 random maps on real processes | None. One right `422` came 0.1 s early | Yes |
| Three cases pass: [a checkpoint's retention](bugs/checkpoint-cuts-own-retention.md), [etcd's swap](bugs/etcd-swap-loses-to-itself.md) and [a dead first address](bugs/http-tries-one-address.md) | [All three](checks.md) | Yes |
| The hostile close gets a receipt for every batch | All, in ten runs | Yes |

## Carry the close on real packets

| Goal | Result | Met |
|---|---|---|
| Hostile `close`: a p99 of 0.8 s, no stall over 2 s, 0.490 of three copies | Ten runs: 1.5 (4.0) s, 2.3 (6.0) s, 0.505 (0.517) | No |
| The same on disk: 1.5 s | 7.2 (12.8) s | No |
| Quiet `close`: 0.35 s, 0.478 | Five runs: 0.49 (0.50) s, 0.477 (0.478) | Only the bill |
| `tight`: 8 s, no stall over 2 s, 1.15 of the working relays' optimum | Five runs: 7.4 (9.7) s, 1.2 (1.9) s, 1.079 (1.082). One broke promise 5 in bytes | The medians |
| `rush`: 2 s, 0.8 s outside the rush, 1.15 | Five runs: 6.0 (8.4) s, 0.95 (1.1) s, 1.129 (1.191) | Only the median bill |
| Offered twice its top rate, it carries nine tenths of that | 5.6 Gbit/s of 14, where its top is 6.7. Two runs of three [broke promise 5](stragglers-on-credit.md#the-bill-after-an-overload) | No |
| Ten seeds of the hostile close, and five of each other, have no thin generation | None had one. The disk and the overload had three runs each | On those runs |
| The lab judges the bill under lasting faults | [It does](bill-under-faults.md) | Yes |
| 20,000 new seeds pass, with full links and slow processors | Earlier: 2 to 3% of overloaded seeds stall a session for over 2 s | No |
| `sending/` and `blame/` end up smaller | 7,669 lines, from 6,091 | No |
| No known issue of thin surplus or congestion is left | [Several are](../docs/known-issues.md#overload) | No |
| On real networking, `wan`, `far` and `uneven` are no slower, and bill at most 1.05 | One run each, with 0.3.3's p99 in brackets: `wan` 296 (292) ms and 1.045, `far` 838 (810) ms and 1.030, `uneven` 63 (49) ms and 1.030. The rates are the same | The bills. Not the p99 of `uneven` |

## Halve the processor time

| Goal | Result | Met |
|---|---|---|
| The hostile close takes half of 0.3.3's 34 to 44 CPU-s a GB | 34.6. In turn with 0.3.3 at 4.5 Gbit/s, 0.95 of its time | No |
| It holds 10 Gbit/s on one machine, with a p99 under 1.5 s | 6 Gbit/s. At 7.5 the p99 is 11.6 s | No |
| On the close a gateway stays under 500 MB, and a relay under 100 | Ten runs: 662 (1,066) MB, and 81 (100) for an honest relay | Only the relays |
| One pair: 12 Gbit/s at 4.5 CPU-s a GB | 10.15 (10.06) at 8.95 (9.04). 0.3.3 has 5.89 at 7.79, with packets of 64 kB | No |
| That is three times rsync over ssh | `send` of one file on disk has 1.0 (0.9) times its rate | No |
| One gateway with 39 peers: 20 Gbit/s | 13.23 (13.06) | No |
| One relay on one core: 16 Gbit/s | Earlier: [4.3 to 6.3](cold-relays.md), on four shared cores | No |
| One `PUT` after another: within 1.3 times a sync | 2.7 (3.2) times a sync of 0.3 ms, or 1,205 a second. Earlier: 1.23 times, on a busy machine | No |
| One client: 20,000 batches a second, and as many read and collected | 41,034 (40,771), and 40,736 (40,320) | Yes |
| Many clients: 50,000 | 64,820 (63,923) submitted. One reader takes 42,486 | For submissions |
| Ratios to rsync, RabbitMQ and HAProxy | 1.0 and 1.36 of their rates, and 0.57 of HAProxy's processor time | Yes |
| Each way to move files is timed on 3 kB, 1 MB and 4 GB | [Timed](../docs/figures.md#files), with 2 GB for the largest. `send` of that takes 3.5 times its hashing | In part |

## Serve a clearing house

| Goal | Result | Met |
|---|---|---|
| `hub` passes five seeds, with a p99 under 1 s and 1.15 of the working relays' optimum | Five of five passed, two of them on Zen 5. The worst had 643 ms, and 1.143 of the whole map's optimum | Yes |
| Within 20,000 descriptors | Those two ran under that limit | Yes |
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
| Groups of three pass five hostile closes at 6 Gbit/s, with a p99 under 1.5 s | At 3 Gbit/s three of three passed, with 0.85 (5.1) s, on 26 cores. 0.3.3 failed all three. On Zen 5, one run at 4 and one at 6 failed, with thin generations | No |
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
| On the hostile close, small batches in their own channel have a p99 under 0.5 s, for under 1% of the bill | Two seeds: 578 and 1,313 ms, against 732 for both with one channel. The bill moved by -1.4% and +1.0% | Not the p99 |
| No batch crosses channels, under faults | Earlier: [held](checks.md), after one fix for upgrades | Yes |
| `send --all` spools 200 MB once for 299 peers, and survives kills | 209 MB of disk, in 3.1 (3.2) s | Yes |
| The stores of 0.3.3 open, and its receipts verify | Earlier: [held](checks.md) | Yes |

## The code, the manual and the checks

| Goal | Result | Met |
|---|---|---|
| Every figure is measured again or removed | All, on builds of this release, which each part names | Not all on the last one |
| After the last change, someone who did not write the code checks each promise | [checks.md](checks.md) has each check, its commits, and what it did not judge | Yes |
| No loss or wrong answer that a tester found is open, and each lesser bug has a test | The [known issues](../docs/known-issues.md) have some of each, and several with no test | No |
| A mesh of 0.3.3 with groups and hot folders is upgraded under load, and loses nothing | [Held](checks.md) | Yes |
| Stores and receipts of 1fbb815 still open | The tests open those of version 1 | Yes |
| An hour's soak meets its limits | [Passed](soak.md#an-hour-with-real-packets) | Yes |
| Under its churn, the ledger is within 2% of the relays' counters | Not measured in the soak. Under a moving attacker it is up to 7% high, and [the cause is known](ledger.md#how-near) | No |
| The cause of `mesh_bystander`'s failures is found and fixed | [A flood took most of each turn](bugs/a-flood-took-most-of-each-turn.md), and [the tests' load](ci-load.md) was unbounded | Yes |
| In a fresh clone, the demo and the tests pass, and the package reaches a first file | [The demo passed](checks.md). `scripts/test` installs the package and follows the manual | Yes |

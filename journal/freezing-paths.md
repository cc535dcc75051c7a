# Links on paths that freeze

## The problem

On [250 rented machines](many-machines.md#after-the-first-fixes), stripes waited 22 to 38 s in a relay's queue for its link to a bank. Those hosts lose their processor in bursts, and their network with it.
The known case was a path of 80 ms. But a bank's links have 1 ms, and those runs had packets of 60 kB. On virtual time such a link did far worse than the known case: 0.1 to 0.5 Mbit/s of 100, if it had been lightly loaded first.

Traces showed three causes.

1. **It sent into each freeze.** Its window is 4 MB, so it lost the share of the time that the path stood still, at any rate. That spent its repairs, and it closed. With no rate control at all it closed just as often.
2. **Each freeze cut the rate, and no cut helped.** At a low rate every count takes 100 ms and holds a freeze, so the rate ran down to 4 kB a second.
3. **At that rate, probes took all of it.** A link that has given up a size tries it again every 5 s, and 65 kB are 16 s of that rate. No data left, so no count came, and the rate never grew.
   `Paths.ALinkLeavesAPairOfPortsWhoseAnswersArePolicedToo` found this, on real sockets. It failed once, and 0.7.0's links stuck in the same way in one run of 48.

## The changes

The path stands still for up to 200 ms, keeps 25 ms of datagrams, and then runs for up to 130 ms. The link has 1,000 Mbit/s and 1 ms, and is offered 200 for 20 s. What it cannot take at once is not offered again.
The *light* rows are offered 5 for the first half, so their limit is 102. These are the mean and the least Mbit/s of 12 seeds on virtual time, and how many links closed.

| | Before | After |
|---|---|---|
| Packets of 60 kB | 28, 7, ten closed | 167, 151 |
| The same over 10 ms | 21, 6, five closed | 167, 154 |
| The path keeps the first 25 ms, and not the last | 91, 17, two closed | 161, 135 |
| Light, 1,500 bytes | 5, 1, two closed | 80, 65 |
| Light, 60 kB | 9, 1, one closed | 78, 5 |
| Freezes and runs of up to 40 ms, 1,500 bytes | 18, 6, one closed | 52, 9 |
| No freeze: 5% loss, 10 ms of jitter and 80 ms more delay | 103, 69 | 162, 85 |
| Other traffic keeps the queue full, between freezes | 15, 7 | 12, 7 |
| 500 Mbit/s and 80 ms, offered 100 | 15, 1 | 18, 0.1 |

What each change gains, by leaving it out of a build that also had the first of the failed ideas below:

| Change | With it | Without |
|---|---|---|
| With under 0.8 of its savings, a link sends no new bytes while an acknowledgement is overdue | First row: 168, and none closed | 43, and all closed |
| A count that spans a silence is left out after 30 ms, not 100 | First row: at least 151 | 39 |
| A clean count ends a run of lossy ones | Second row: 165 | 136 |
| An overflow does not end that run, and is no overflow if the path's own loss is high | The row with no freeze: 164 | 80 |

High loss now counts as behind a queue only if the whole count was. Without that, the others raised the bill of short bursts of large packets into a narrow queue from 1.15 to 1.19, over 12 seeds. With it that is 1.11.

With 3 to 14% of random loss and 10 to 40 ms of jitter, 27 links of 72 carried under nine tenths of 20 Mbit/s, and now 12 do, all at 3 or 5%.

**On real processes.** The lab ran `small` at 300 Mbit/s for 15 s with packets of 60 kB, and cut one bank off for such freezes, keeping no datagram. In turn with 0.7.0, on four busy cores, the receipts' p99 was
0.8, 1.5 and 1.0 s against 7.2, 2.8 and 2.8, and the bill 1.08 of the optimum against 1.11 to 1.20. A run before those had 1.7 s. No link closed for its repairs or a stall, against two.

**Cost.** Over three seeds, no path of `bench_paths` carries less in its last 40 s by more than 0.2 Mbit/s, and TCP's shares are the same. The path with 5% loss carries 85 in its first 10 s, and not 87.

## What failed

| Tried | Result |
|---|---|
| With no queue, slow start back to a third of the best rate of late | It lifted the rows that the changes above lift anyway. On a line that had really narrowed, the bill went from 1.08 to 1.26 or more, and one link closed |
| Slow start after any loss behind a queue that empties | The short freezes carried twice as much, but the short bursts' bill was 1.24 |
| Slow start after any high loss under the last limit | Quicker recoveries, but policers' bills went from 1.04 to 1.27, and links closed |
| Wait out silences only from half of the savings | Three links of five still closed, where the path keeps the first datagrams |

A floor under the rate, at what the path has delivered, was the first guess. It was not built: a link that is slow delivers little, so such a floor sinks with it, and the first cause is not the rate at all.

## What 250 machines then showed

With those changes, `spread` at 12 Gbit/s gave every batch its receipt and had a p99 of 11.2 s, against 22 s for 0.7.0 on the same machines. Stripes still waited 15 to 29 s in a relay's queue, and links now logged why.

**The guess was mostly wrong: it is delay, and not loss.** Of 1,413 `link_behind` lines, 1,327 were held by the rate. In those the median loss was 0.1%, nearly half had none, and the savings were full.
Of 1,118 `link_slowed` lines, 1,087 blamed a queue, and the median cut was to 0.07 of the map's rate. At 24 Gbit/s the rate held 4,437 of 5,618.

| Link | Rate in Mbit/s, every 3 s after its cut | Round trip, ms | Loss |
|---|---|---|---|
| A relay to a bank | 2.4, 3.6, 6.5, 13, 24 | 5 to 30, for the map's 1 | None |
| Amsterdam to Mumbai | 84, 81, 89, 96, 120, 154, 84 | 98 to 116 | 1.6%, then none |

A host crawls for a moment, three counts swell, and the link cuts to what was delivered. The host then delays some datagram of nearly every count by over 4 ms. That passes for a queue, so the link grows only as Reno does, with segments of 1,500 bytes.
The median line also carried 48 Mbit/s at a rate of 111. A slowed link does not make up for time without a processor, which may be why.

A model with pauses of 10 ms, and a crawl of up to 400 ms every 2 s, gives the same traces. These are Mbit/s of 200 offered, as the mean of four seeds, with no wait for a processor.

| | 1 ms | 90 ms | Cost |
|---|---|---|---|
| Before | 55 | 80 | |
| No cut for a swelling queue at all | 188 | 134 | A narrow line's bill is 1.10, not under 1.09, and 1.17 behind a queue of 1 s |
| Slow start after such a cut | 167 | 136 | The first of those bills is 1.16 |
| Only a queue that has lasted 100 ms holds growth back | 133 | 111 | Behind a queue of 10 ms, it leaves TCP 16 Mbit/s and not 49 |
| Take the rate at which the queue then drains | 108 | 108 | It gets a quarter of TCP's share behind 200 ms |
| A slowed link makes up time | 61 | 80 | No clear gain where it does wait, either |
| **After a cut to under an eighth for delay alone, only a queue of 30 ms holds growth back, and it doubles after 6 rounds, not 14** | 156 | 130 | None found |

On 16 other runs of the short link the last gave 157 against 93, and each did better. Judging the eighth by the new limit, and not by what was delivered, passed every test. But on 6 seeds of 16 it left a narrow line half empty once its route grew.
A deep cut for *loss* on such a host still recovers slowly. Doubting those too made short bursts into a narrow queue dearer.

## What stands in the way

- **A path whose round trip is as long as its runs.** The link learns of a freeze too late to stop, and loses about half of what it sends. It may repair a fifth, so its savings go and its window falls to 16 KiB.
  That grows by half in each round trip, which takes over a second at 80 ms. The rate may also be left in CUBIC, under a false limit. Of 12 seeds, five recover within 1 s, against one before, but two take over 10 s, against at most 7.
- **A queue that others keep full.** The same holds at any round trip.
- **Packets of 65 kB behind a policer of 2 Mbit/s.** Six links of 16 close on virtual time, and seven did before. One hole's repair is lost each time, for a cause that was not traced.

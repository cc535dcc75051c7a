# A link that stalled for seconds after an outage

## The problem

In the hostile close, single stripes spent 5 to 8 s on one link, and the report named no fault on their plans. The suspects were a relay that waits for a processor, full sockets and the pacer. All were wrong.

Two of the three stripes went to a relay that was cut off for just those 5 s. The report listed the faults on the session's newest plans, and a stripe's own plan may be older. It now lists those on the stripe's plan.

The third went to a relay that had played `stall` for a second: it dropped every datagram over 200 bytes, and passed the pings. On virtual time, a link took up to 7 s to recover from that, and under 0.8 s from a full cut.
The attack moves among one bank's uplinks each second, so that bank had several crippled uplinks at once, and more faults than its z.

Traces showed four causes, all from treating the outage as evidence about the path:

| In the outage | Afterwards |
|---|---|
| Each answered ping brought a flight of repairs, which spent half of the savings | Only the first 16 KiB were repaired in each round trip |
| Holes were asked for, and repaired, less and less often | Each of those rounds took 200 to 400 ms |
| The datagrams' size fell to 1,200, 548 and 228 bytes. Each step reset the rate, and so sent another flight | The old size came back after up to 2 s |
| The rate fell to 4 kB a second | Slow start grew only as fast as those few repairs let it |

## The design

A link that has lost eight datagrams, beyond eight bytes for each byte that arrived, sends nothing but probes of the least size that a link needs. When one arrives, it sends all that was asked for.
If the path passed nothing that left over 50 ms, it also takes back the rate and the size that it had before. Otherwise the path may only have been full, and the cut stands.

On real processes, links that carried only acknowledgements and traces never lost that much, and still fell to 228 bytes: 17 changes of size in four attacks. So the first failed test of a size begins an outage too, and there were none.

Nothing changes on the wire. The probe is the one that tests sizes, and a path that passes it but no larger datagram is left to those tests.

| Virtual time, 0.1% loss: ms from the end of the outage until all that was held has arrived | Before | After |
|---|---|---|
| 1,000 Mbit/s, 4.7 ms, 30% load, out for 1 s | 1,100 | 120 |
| The same, out for 5 s | 3,050 | 260 |
| 1,000 Mbit/s, 40 ms, 70% load, out for 1 s | 4,660 | 320 |
| The worst of 72 single outages, of 0.3 to 5 s on six links at three loads | 6,930 | 920 |
| The worst of 72 with three in a row, and how many links closed | Over 15,000, and 12 | 2,560, and none |
| Repairs sent into one outage, MB | Up to 16.5 | Under 0.05 |

The limit is a probe's round trip, one more crossing, and the flight's time at the link's rate: about 55 ms in the first row and 260 in the third.

It also ended [a policer's closing of a short link](bugs/policer-closes-a-short-link.md).

**Cost,** in `bench_paths` with two seeds. A line far narrower than the map loses nearly all of the first flight, so the link pauses for a round trip there. Beside TCP it carries about a fifth less in the first 10 s, and later a tenth less, which is within what seeds differ by.
On the line of 1 Mbit/s the bill for the first 50 s rose from 1.05 to 1.11. Lossy, jittery and reordering paths are as they were.

## Wrong guesses

- That the first probes can tell an outage from a full queue. An outage may be over before it is noticed, and has then cut the rate all the same: 1.4 s on the long link.
- That the time to the ping shows how long the path passed nothing. One burst into a narrow queue loses its tail, and the ping follows 250 ms later. Only the time over which data left counts.

## What stands in the way

A link cannot notice an outage sooner than its lazy acknowledgement is overdue, and loses one flight by then. Outages that follow each other within a round trip each cost such a flight, and after three of them a long, busy link is short of repairs.

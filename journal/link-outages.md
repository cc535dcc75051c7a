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
| 1,000 Mbit/s, 40 ms, 70% load, out for 1 s | 4,660 | 420 |
| The worst of 72 single outages, of 0.3 to 5 s on six links at three loads | 6,930 | 610 |
| The worst of 72 with three in a row, and how many links closed | Over 15,000, and 12 | 1,380, and none |
| Repairs sent into one outage, MB | Up to 16.5 | Under 0.05 |

The limit is a probe's round trip, one more crossing, and the flight's time at the link's rate: about 55 ms in the first row and 260 in the third.

On the hostile close of 20 s at full size, three seeds in turn with 0.6.0, the bill was 1.114, 1.115 and 1.108 of the optimum, against 1.119, 1.129 and 1.136. The p99 was 7.9, 13.3 and 4.2 s, against 12.6, 13.8 and 3.9: no clear gain.
That build had the first version of this, and [two other changes](full-machine.md).

It also ended [a policer's closing of a short link](bugs/policer-closes-a-short-link.md).

**Cost:** none that `bench_paths` shows. The first version also paused behind a full queue. It then carried a fifth less beside TCP in its first 10 s, so loss behind a queue is left to the rate's control until nothing has passed for 50 ms.

## Wrong guesses

- That the first probes can tell an outage from a full queue. An outage may be over before it is noticed, and has then cut the rate all the same: 1.4 s on the long link.
- That the time to the ping shows how long the path passed nothing. One burst into a narrow queue loses its tail, and the ping follows 250 ms later. Only the time over which data left counts.
- That probes 32 ms apart are harmless. They fill a path of 64 kbit/s, so they are now at least a quarter of a round trip apart.
- That a link with no counts slows down in time. It did so only once it had wasted half of its savings, which it no longer does. A stream that stands still now counts too.

## What stands in the way

A link cannot notice an outage sooner than its lazy acknowledgement is overdue, and loses one flight by then. Outages that follow each other within a round trip each cost such a flight, and after three of them a long, busy link is short of repairs.

Real machines that were short of processors left stripes in a relay's queue for 20 to 44 s. On virtual time, pauses alone do not do that. This is a link of 1,000 Mbit/s and 5 ms that is offered 200, with pauses of up to 200 ms and 40% of the time to run:

| What pauses | Mbit/s |
|---|---|
| Both processes | 199 |
| Both machines, so that arrivals are stamped late | 194 |
| The path, which keeps every datagram | 201 |
| The path, which keeps 25 ms of them | About 120. At 500 Mbit/s and 40 ms, 7 of 100 |

The last loses about half of what is sent, at any rate, behind what looks like a queue. A link may repair only a fifth, so it cannot carry its load there. But it also needs up to 5 s to recover, since CUBIC leaves its last limit only after 14 counts with no queue, of 100 ms each.
That was so before. Real machines then [showed that delay mattered more](freezing-paths.md#what-250-machines-then-showed). This is mended for short paths, and open for long ones: `Congestion.ALinkIsSoonBackAtItsRateAfterBurstsOfLossBehindAQueue`.

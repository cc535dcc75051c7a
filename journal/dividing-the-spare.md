# Dividing spare capacity

## The problem

On `tight`, the cheap long-haul links carry 5 or 10 Mbit/s, and the allocator fills them. Every session that a failure displaced planned as if all unreserved
capacity were its own, and took links under half reserved for empty. Their queues then raised doubts, which displaced more sessions. Over half of the traffic
ended on stripes that gateways had made themselves.

## Options

| Option | Verdict |
|---|---|
| A share by rate among all sessions, times four | A prototype halved the p99 in the lab. Not taken: the shares add up to four, and the factor suits one size of mesh |
| Reserving capacity for each failure | Not built. Cheap links would stand idle all day |
| New advice after each failure | Not built. It takes seconds, and the coordinator is off the failover path |
| **A share by what each session held at the relays that failed** | Chosen. Those sessions are the rivals, and their shares add up to one |

Advice already said what is unreserved at a node, so it keeps its format and only lists more places. Sessions that different failures displace can still claim
the same spare, and so can a link's holders and those that come to it.

I had expected a strict share to cost money. With the largest bank's cheapest uplink closed, all 35 displaced sessions fitted in their shares. They cost 0.0739 of the
optimum more, the same as with all of the spare, and overbooked no link, against two by up to 29%.

## Each change's gain

`bill_bench` on `tight`, seed 11, on virtual time, one run each. The bill is a multiple of the optimum with no faults. Without that one uplink the optimum is itself 1.06 of it.

| Change, in order | Bill | p99, s | Frames |
|---|---|---|---|
| Before | 1.292 | 19.5 | 4.5 million |
| Shares (db40525) | 1.238 | 11.5 | 2.3 |
| Fewer symbols, [mending](mending-again.md), the allowance below, and the new flow control | 1.186 | 8.6 | 2.2 |
| Mending sessions that are advised stripes (4ab1a68) | 1.163 | 8.8 | 2.2 |
| Cheaper repairs (514426f), and later flow control | 1.164 | 8.3 | 2.2 |

### Fewer symbols

Stripes on full links took 120 symbols, since more always fit a little better. Each carries 120 coefficients, which were 5% of the bill at first. The search now prices them.
With no faults, the trace's cost on the advised plans fell by 2.2%. The optimum that the allocator finds rose by 0.8%, so about 0.01 of the third row is a change of yardstick.
Trying all counts up to 48 gained 0.002 more on repairs, for nearly three times the work.

### What it cost the gateway

The first version made the hostile close worse, and virtual time could not show that, since planning takes none of it. In the lab, re-plans waited 320 to 500 ms at p99 where they had waited 30.
Each repair built its room with three look-ups for every listed place, and a share is narrow enough that it then often tried fifteen counts of symbols. In 10 s at 6 Gbit/s, the largest bank spent
1.45 s on 875 repairs, which is about its limit for all planning. It now spends 0.14 s on 473: the room takes one pass, the search stops within 3% of its bound, and a dear repair waits 250 ms.

## How much of a wait is the plan's

A queueing model of the traces, with each session alone on its first plan. Figures are the p99 in seconds. `rush` is on the plans of `close`.

| Served at | `close` | `rush` | `tight` |
|---|---|---|---|
| Any rate: latency alone | 0.223 | 0.223 | 0.21 |
| The same, with each hop waiting for a whole frame | 0.229 | 0.230 | 0.99 |
| 0.9 of the plan's bottleneck | 0.236 | 0.250 | 8.6 |
| Twice that | 0.233 | 0.233 | 2.7 |

I had meant to buy headroom for the busy sessions of the close. It would gain 3 ms, so none is bought. On `tight` the longest waits are not the busy sessions' either. They are
large batches on plans of 10 to 30 Mbit/s, and only [spilling](spilling.md) helps those.

The allowance went to the first backlog of 250 ms, and was empty for one of ten seconds. The same model on four seeds, with no faults:

| A backlog spills once its wait is over | Allowance | p99, s | Extra bill |
|---|---|---|---|
| Never | | 8.0 to 11.7 | |
| 250 ms | 2% | 6.6 to 10.1 | 2.1% |
| 3 s | 2% | 5.0 to 7.6 | 1.8% |
| 6 s times its premium | 2% | 5.0 to 7.0 | 1.3% |
| **250 ms, over the part of the allowance that is left** | 2% | 5.2 to 7.8 | 1.9% |
| The same | 5% | 4.2 to 5.4 | 4.2% |
| 2 s | Any | 1.9 to 2.1 | 10% |

Fixed thresholds do a little better here, but the right one depends on the map and the allowance. The chosen rule finds its own.

## When nothing fits

A session slowed down if no repair had room for its rate, so one bad relay could hold it under its reserve. Its advised stripes still decode with z relays gone, and their capacity is its own.
A session with a backlog now goes back to them, and says `degraded`. One without stays protected on the slower plan.

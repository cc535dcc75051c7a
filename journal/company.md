# Company for small batches

## The problem

`hub` at 2,500 batches a second billed 1.30 of its optimum, and took 16 cores. It sent 0.83 generations for each batch, and each cost 17 frames of symbols, 9 of
acknowledgements and two signatures. Most of its sessions get between 0.4 and 30 batches a second, so the wait of 50 ms seldom found company.

With batches at random, a session that gets r a second and waits T sends r / (1 + rT) generations. For that map:

| T | Generations a second |
|---|---|
| 50 ms | 1,900 |
| 400 ms | 1,100 |
| 600 ms | 930 |

The p99 may be 1 s, and faults take up to 0.4 s of that. So the wait and the round trip together get 600 ms.

## Each step

These are `bill_bench` on virtual time, one run each. It has no batch records, sender's signatures or keepalives, so the lab bills more.

| In order | `hub`, hostile, all 30 s | With no faults, the last 15 s | `storm`, 10 s |
|---|---|---|---|
| Before | 1.333, 3.01 million frames, p99 308 ms | | 1.129, 1.17 million, 268 ms |
| The long wait, and [one route](fewer-frames.md) | 1.286, 2.42 million, 606 ms | 1.198, 0.85 million | 1.106, 0.87 million, 602 ms |
| No poll for a batch that waits, ticks, and 10 ms for the last stripe | | 1.158, 0.70 million, 595 ms | |

The middle column also pays for batches that were waiting when its count began, about 0.009.

**My mistake.** After the first step, acknowledgements had hardly fallen: 12 frames for each generation, where I expected 4. Custody awaits a receipt from the moment that it
writes a batch, so the sender polled while the batch was still waiting, and each poll also brought all routes back. Ending that took acknowledgements from 0.049 of the optimum to 0.018.

What is left in the middle column, over the optimum:

| Cause | |
|---|---|
| Packets' headers. Full packets alone would take 0.028 | 0.058 |
| Stripes and short plans, where the optimum recodes on 40 links | 0.039 |
| Heads, tags, coefficients and sealing | 0.018 |
| Acknowledgements, half of them signatures | 0.018 |
| Checks of routes, plans and watches | 0.016 |

## The bill against the wait

The same 15 s with no faults, on the last build. The batches that were waiting at the start are taken off.

| `planning.linger_ms` | Bill | Frames, thousands | p99, ms |
|---|---|---|---|
| 50 | 1.195 | 1,003 | 293 |
| 300 | 1.170 | 821 | 307 |
| **600** | 1.151 | 707 | 595 |
| 600, with a fifth of the price for each frame | 1.147 | 743 | 595 |
| 900 | 1.142 | 660 | 891 |

300 ms has half of the gain and hardly moves the p99, but it is far from the promise of 1.15. 900 ms leaves no time for faults. A lower price buys its 0.004 with the processor time that a hub lacks.

## In the lab

**The promise is still broken there.** 22 s with no faults billed 1.199, with a p99 of 613 ms, on 11 cores. A hostile run of 10 s before these changes billed 1.373 on 17.
The lab counts the first seconds too, in which each gateway sends its plans and watches. It also has each batch's record, and 22,000 of the links' own acknowledgements a second.

## What it costs

`storm` kept its promise before, and its p99 has doubled for 2% of its bill and a quarter of its frames. A gateway sees only its own sessions, and a small bank's look the same in both
workloads, so no local rule tells them apart. `planning.linger_ms` is there for a bank that would rather pay.

A client that awaits receipts must not wait half a second for company that cannot come. The old rule waited 20 ms for such a client, and tried the long wait every 16th time, which at this length would halve its rate.
Now a session waits only after one batch has come while another had no receipt, and stops once six batches that were due late in its waits have failed to come.

## Busy sessions

At its full rate `hub` sent 180,000 frames a second, 112,000 of them symbols. A session left with 24 kB, so the busiest sent up to twenty generations a second each.
These are seconds 3 to 10 of the hostile run on virtual time, one run each. The batches that were waiting at the start are taken off.

| A generation waits until it has | Bill | Frames, thousands | p99, ms |
|---|---|---|---|
| 24 kB | 1.138 | 1,262 | 589 |
| **100 kB** | 1.122 | 1,047 | 595 |
| 400 kB | 1.123 | 1,046 | 595 |
| 400 kB, and a frame has three times the price | 1.130 | 990 | 594 |

Larger generations would have made the gateway seem no longer "all small", so that is now judged by its batches.
The price is the median wait of sessions between 50 kB and 2 MB a second, which rises to that of the sparse ones.

I took the row "own copies" for short copies, and turned those off. Nothing changed. They are the plans of banks with three uplinks, of which one has failed.

## Watching later

At 2,500 batches a second, watches and link state were a sixth of all frames. Most were for the 3,800 sessions between small banks, which send a few generations a minute.
All 30 s of the hostile run, on virtual time. The first row has the limit of 24 kB, which few sessions reach at this rate.

| A plan's nodes are watched after | Bill | Watches and link state, thousands of frames | Traces | All |
|---|---|---|---|---|
| No generation | 1.238 | 341 | 487 | 2,001 |
| **4** | 1.219 | 170 | 520 | 1,778 |
| 16 | 1.220 | 73 | 585 | 1,758 |
| Never | 1.219 | 0 | 657 | 1,753 |

What is not watched must be tested, so the gain ends at 4. The p99 was 597 to 600 ms in all. A hub's plans share their relays, so it went back to watching at once.
The price is that a small bank may meet a relay that has drained, as one failure within z, on a plan that it has hardly used.

## No floor excuses it

With both changes, 30 s of the lab at 2,500 batches a second and no faults billed **1.182**, and about 1.173 in its second half. The p99 was 610 ms, on 9.3 cores. In bytes it is 1.086, since the optimum is the cheapest and not the shortest.
A generation held 10 kB on average. These parts are from virtual time, but for the estimates.

| Over the optimum | Needed, with this wait and these formats | The rest |
|---|---|---|
| Headers of the packets with symbols, an estimate | 0.034 | |
| Stripes and short plans | 0.036 | |
| Heads, tags, coefficients and sealing | 0.017 | |
| The sender's signature, and a receipt by one route, an estimate | 0.020 | |
| Checks, plans, watches, other acknowledgements, and their headers | | 0.039 |
| What only the lab has, by subtraction: keepalives, more of the links' acknowledgements, repairs and records | | 0.027 |

So the floor is near 1.11, and a better design could keep the promise. The largest part that is left is a link's acknowledgement of a lone frame, and the next is the check before a sparse session's batch.

## Smaller steps, not measured alone

- The sender signed a head after each write, 70 bytes. It now signs just before the generation leaves.
- Waits end on ticks that all of a gateway's sessions share, so that small frames share packets on its first links.

## Not built

A shorter head, with a link's own short name for each plan, would save about 0.003, and a shorter envelope 0.002. Both need a new version of the wire.

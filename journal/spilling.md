# Spilling a burst onto dearer links

## The problem

`crowded` had a p99 of 6 s in the lab. Virtual time has no busy processors, and gave 2.2 s, so part of that was the machine. A log of every generation
showed the rest. The allocator fills the cheap links, so the busiest sessions had a plan whose bottleneck was 2% over their mean rate, and that is a queue that
never empties. Two such sessions had 37% of the batches that waited over 1.2 s. Smaller ones were held at their floors by the marks of the full links.

Stripes on unreserved links were found at each of 424 tries, mostly for 5 to 20% more.

## Options

| Option | Verdict |
|---|---|
| Reserve more than the declared rate | Not built. Every byte would pay for it, and not only the bursts |
| Move the session off links that queue | Already there. It gives up the cheap links, and the new plan has no floor |
| **A second plan beside the first, at its own pace** | Chosen. Only what would wait takes it |

Acknowledgements do not say which plan was marked, so the second plan's pace is fixed, at a rate that fits in unreserved room. The window and pauses hold both.

A gateway pays out of one allowance for all its sessions. One for each would leave a quiet session with nothing to spend on its one burst.

## The bill against the wait

Single runs of 15 s on virtual time: `waits_bench CROWDED --spill-share S`. The bill is in socket bytes, as a share of three copies.

```mermaid
xychart-beta
  x-axis "Bill" [0.5112, 0.5123, 0.5140]
  y-axis "p99, ms" 0 --> 2500
  line [2398, 1972, 1235]
```

| Allowance | p99, ms | Bill |
|---|---|---|
| None | 2,398 | 0.5112 |
| 0.1% | 2,334 | 0.5123 |
| 0.3% | 1,972 | 0.5123 |
| **2%** | 1,235 | 0.5140 |

An allowance is earned as bytes are sent, so a small one is empty when the first bursts come. The default is not used up: the bill rises by 0.5%.

These are of an earlier build, with 3%:

| Backlog that spills, and the second plan's least rate | p99, ms | Bill |
|---|---|---|
| Never | 2,032 | 0.5123 |
| 400 ms, 60 Mbit/s | 1,578 | 0.5165 |
| 400 ms, 120 Mbit/s | 1,310 | 0.5166 |
| 250 ms, 60 Mbit/s | 1,111 | 0.5155 |
| 250 ms, 100 Mbit/s or half the reserve | 1,286 | 0.5180 |

## With headers

With those settings, three runs in the lab on a quiet machine gave a p99 of 1.9, 2.4 and 6.4 s, and bills of 1.063 to 1.070 of the optimum. In turn with them, the build
before gave 3.7, 4.2 and 8.2 s, and 1.083 to 1.095. The worst of each was while its host kept the processors waiting. Ideal links have no headers, so I made
every batch 6% larger, and virtual time then agreed:

| Batches 6% larger | p99, ms | Bill |
|---|---|---|
| As above | 1,805 | 0.5139 |
| An allowance of 5% | 1,700 | 0.5138 |
| A second plan of half the bottleneck, and at least 120 Mbit/s | 1,910 | 0.5154 |
| **That, and spilling in a congested mesh too**, two seeds | 892, 908 | 0.5124, 0.5156 |

Only a session whose own plan crosses a link that is over half reserved may spill. On 5 s of quiet `close`, spilling changed neither the bill nor a wait.

## Wrong guesses

That a congested gateway should not spill. Full links make answers late too, so the busiest bank was congested just when it needed to. The windows already bound the load.

That the second plan should avoid every link in doubt. On a crowded mesh most routes have a small surcharge for slowness, so the busiest sessions never
spilled, and p99 fell only to 1,988 ms whatever the allowance.

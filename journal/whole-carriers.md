# When a whole carrier fails

## The problem

One carrier that rewrote, within z, held the bill at 1.17 to 1.20 of the optimum. Cut off, it gave 1.05. I expected the cause to be sessions that kept trying its other relays, and built the guess at a carrier first. That changed nothing.
`bill_bench` showed why: probes and their traces were 0.21 of the optimum. Each failure drew tests of the relay's other links, those failed too, and each failed link was probed every 0.4 s. That was 145 probes a second for each gateway.

## The changes

| Change | What it does |
|---|---|
| A budget for tests | Links that no session falls short for get 6 probes a second, and one more for each 2 Mbit/s that the gateway declares. A knock counts half. 400 may go at once: 64, which the figures below had, ran out before five flippers were found |
| `SharedFates` | A carrier or region is closed once more than z+1 of its relays have failed since anything crossed one. From two failures, probes sample its other relays. Its links then accuse none of their other ends |
| Reports wait for company | Beyond 64 links in doubt, the gateway takes in changes every 40 µs for each further link. It had worked out all its closures again for each of thousands of reports |

All figures are from virtual time and one run each, unless they say otherwise.

| Trial | Neither | The budget | The guess | Both |
|---|---|---|---|---|
| `wan` by carriers, one rewriting: bill over the optimum with no fault. Cut off it is 1.193 | 1.411 | 1.204 | 1.412 | 1.197 |
| The same on real processes, over the working relays' optimum | 1.17 to 1.20, on 0.4.1 | | | 1.051 |
| `close` at 600 Mbit/s, a carrier rewrites for 4 s: resends | | 141 | | 45 |
| The same: p99, and the longest stall | | 1.22, 2.2 s | | 0.86, 1.8 s |
| The same map, a carrier goes dark for 3 s: p99, and the stall | | 1.10, 1.7 s | | 1.07, 1.6 s |
| The hostile close, two seeds: bill | 0.479, 0.477 | | | 0.478, 0.477 |
| The same: p99 | 0.53, 0.61 s | | | 0.63, 0.64 s |

The last three rows are from before a closed carrier's links stopped accusing their other ends. With the wait for company, the dark carrier's run took 38 s of processor time. Without it, it had not ended after 60 s.

## What failed, and what is left

- At first the carrier's failing links still accused their honest ends, which were closed too. The session then fell short, and its tests had no budget.
- The guess does nothing for the wait under a dark carrier. I take the cause to be the second that links need to find a silence, and did not measure it.
- As a carrier heals, the guess ends before its links have been retested. Its neighbours can then be closed for about 0.1 s.
- Several relays of one carrier that die together close it until a sample returns. A session that left may keep its dearer plan for 2 s.
- The hostile close's p99 was higher on both seeds. Such runs have varied from 0.52 to 0.71 s, so two seeds do not tell.

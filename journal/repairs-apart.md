# Repairs, off the gateway's loop

**The problem.** In the hostile close, planning took about a fifth of the largest bank's loop. Repairs were 13%, of which building their rooms was 2.4. At a hub, each change of health made all 299 sessions look at their plans, which took 8% with hardly a search.

An index of the nodes that each session crosses now takes a closure only to those that it concerns. At 5,000 batches a second that left 3 to 4% of the hub's loop.

The searches were counted on virtual time, by `bill_bench` on 6 s of the hostile close. Of 2,142, three fifths had no earlier repair that was open. The rest sought a better price, and three in five of those found the same plan.

| Option | Searches | Million steps | Bill, of the optimum |
|---|---|---|---|
| Before | 2,142 | 61.5 | 1.074 |
| **Seek a price only with more to send** | 2,022 | 56.1 | 1.071, and 1.076 on a second seed |
| Ignore small rises in a surcharge | 1,737 | 51.4 | 1.084 |
| Reuse the last four repairs | 1,959 | 54.7 | 1.082 |
| All three (9981775) | 1,591 | 52.7 | 1.089 |
| **The first, and searches as jobs** | | | 1.063 and 1.080 |

I had expected reuse to win, since an attacker comes back. But a recalled plan is soon improved upon, so the search is only put off. Seeds differ by as much as these options do, but neither saved enough to risk the bill.

So the search, its room and its certificate became a job over a snapshot. The plans stay as they are until it returns. Batches wait for it for 20 ms at most, so the session sends what it would have sent.

**What failed.** Delegating every search made a refusal on a small map take 1.15 s, against a limit of 1, and put too many of a large map's searches into one stretch. So only busy sessions delegate, only once a turn has been dear, and never while they fall short.

**What stays.** [Turns](planning-in-turns.md) were to go, and have not. Handshakes, wakes, tests and assessments still search on the loop, and a loop with time to spare runs the jobs itself. Jobs save no processor time, and their gain on a real loop was not measured apart.

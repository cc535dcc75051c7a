# What to rent, and commits

## Suggestions

The candidates were every pair of a bank and a relay in its city, at that carrier's mean uplink price. Planning `close` once for each
would take days, so the question is how cheap an estimate will do. With 40 picks:

| Judged by | Off the optimum | CPU-s, with the two full plans |
|---|---|---|
| Stripes, each session alone | 7.98% | 470 |
| **Stripes for a list of 120, then four rounds of the recoding LP on 12 sampled sessions** | 8.48% | 700 |

With [the faster planner](planning-speed.md) the second row takes a third of that.

Stripes carry their surplus all the way, so they overrate a third new uplink for a large bank. They also promise 13%, so the savings
that are shown are scaled to what the full plan with all the picks really saves.

## Commits

With $4,015 for each of the nine carriers, on stripes, the month of `close` is $43,263. No stripes can do it for under $43,153.

A commit could be a row of the sharing LP. But the steps after that LP plan each session again at some prices, and would undo its
split. So the allocator finds one discount for each carrier, and everything runs unchanged at those prices. Sixty rounds of stripes find
them, the best round is kept, and the first is at the map's prices, so commits never make the stripes' month dearer on an idle network.
Any discounts give the bound.

A session is not split to fill a commit exactly, which matters only where a few sessions carry most of the traffic. Recoding then lowers
the traffic, and with it the month, to about $40,100, with no second search for discounts.

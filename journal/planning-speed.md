# Planning in a quarter of the time

**The problem.** `close` took 220 CPU-s for every map, and an earlier try had concluded that a third of that costs 0.5% of the bill. That try only searched
less. A profile showed that the search was not the cost: 70% was inside Clp, most of it in factorising afresh for solves of twenty pivots, on programmes of
about 90 columns and 130 rows that are solved 170,000 times.

## Each change

All of `close` by `recoding_bench`, in single runs on a busy machine, where the old code took about 250 CPU-s.

| Change | CPU-s | Optimum, of three copies |
|---|---|---|
| A dense tableau in place of Clp | 156 | 0.45824 |
| Detours from 16 starts at once, by sweeps in vectors, in place of a Dijkstra from each. The cut finder's searches on sets of bits | 70 | 0.45817 |
| Ratio tests with no branch | 57 | 0.45816 |
| Twice the budget of work, and tight rows dropped | About 60, where the row above had become 45 | 0.45777 |

On 32 quiet cores that last row made `plan` take 83 CPU-s against the old 222, the medians of three, which is over a third. So the budget is now only a sixth more than it was. Side by
side, `plan` takes 64 CPU-s against 235, and the optimum is $0.05646 a GB against $0.05651. Twice the budget gave $0.05643.

Clp stays for the large, sparse programmes, and as the tableau's oracle in the tests. We wrote a solver although a library exists, since no setting of Clp
[avoided the factorising](recoding-lp.md). It uses no fused multiply, so every machine takes the same steps.

More effort has little left to buy: two and a half times the CPU gives 0.45743, and the [true bound](lower-bound.md) is near 0.4557.

| Tried, on a third of the sessions | Result |
|---|---|
| 6 or 20 detours a round, not 10 | 0.3% and 0.1% dearer |
| 16 or 60 cuts at once, not 30 | Slower |
| Slack rows dropped after every solve | No faster |
| A looser gap while growing | A fifth faster, and 0.08% dearer |

**A cliff.** Several harmless settings made the whole of that sample 0.6% dearer. Each time one large session with z = 2 had lost its whole search. Thousands of cuts
are tight at its optimum, tight rows were never dropped, and the last exact solves ran out of work at 3,000 rows. The default settings had missed the cliff by luck. Now any
row outside the basis's support can go, and the choice of which link of a cycle to close has a budget of its own.

## Only what a change touches

Advice must equal a fresh plan's, since coordinators do not agree with each other in any other way.

| Option | Why not |
|---|---|
| Start from the last optimum | The result depends on history |
| Search again only the sessions that use the link | A cheaper link attracts sessions that never saw it |
| Search each session in a corridor, and hash that | Between continents the corridor is much of the map |
| **Keep each round's duals, and check that they bring the same detours** | 26 MB on disk for `close`, and the check is a sixth of a fresh plan |

Six changes of one price on a running coordinator, on 4 threads of a busy machine:

| Link | New stripes | Sessions searched, of 1,560 | CPU-s |
|---|---|---|---|
| None: the first map | 0.21 s | 1,560 | 55 |
| The dearest link, up a fifth | 0.24 s | 88 | 17 |
| A bank's uplink, down a fifth | 0.28 s | 78 | 11 |
| Four at random | 0.21 to 0.53 s | 1 to 83 | 9 to 10 |

After all six, the allocation had the same bytes as that of a new coordinator.

## Thirty thousand sessions

`hub`, with 170 banks that talk to each other, has 29,922 sessions. Planning took 815 and 917 CPU-s, and stripes alone 13. Every session got the same least search, of about 25 ms,
though the cheapest 20,000 have 1.8% of the bill. All times here are from a busy machine, and like runs differ by a sixth.

The first guess was that the tail gains nothing by recoding. It gains 9%, as the rest do, so leaving sessions out is not enough. A shorter search, on 500 middling sessions:

| Rounds | ms a session | Of the saving |
|---|---|---|
| 1 | 2.0 | 12% |
| 2 | 3.6 | 54% |
| 3 | 5.8 | 77% |
| 4 | 6.8 | 88% |
| 6 | 11 | 98% |
| Until it stops paying, in three shapes | 22 | 100% |

A looser LP saved no time that could be told from noise.

| In full | Four rounds, up to | CPU-s | Bill |
|---|---|---|---|
| The dearest 2,000 | None | 84 | +0.71% |
| 1,500 | 8,000 | 137 | +0.31% |
| 1,000 | 9,000 | 133 | +0.32% |
| 1,000 | 12,000 | 167 | +0.26% |
| 500 | 10,000, with five rounds | 164 | +0.31% |
| **86% of the bill** | **98.2% of it** | 144 | +0.30% |

Parts of the bill were chosen over counts of sessions, since they bound the loss on any map. One whose sessions are all alike is still searched nearly in full. The stated optimum rises by the same 0.3%.
The profile is flat: the simplex has a third, finding cuts a third, and `malloc` an eighth.

## The same steps, faster

Each pair ran side by side on a busy machine, once, and printed the same bytes.

| Change | CPU-s for `close` | Kept |
|---|---|---|
| Each thread keeps its small blocks (2d6b10a) | 69.7 to 65.4 | [No](hubs.md#tried-and-removed) |
| Searches that know that a set is one word, and sweeps from the sink. The lines to update are listed with no branch | 70.5 to 67.0 | Not the list, which gained nothing |
| Those searches, AVX-512 for lines and detours, and `memset` where a vector was filled a byte at a time | 66.0 to 53.9 | Yes |

The 29,922 sessions went from 156 to 139 CPU-s, so the aim of 100 is missed. Their short searches spend less in the tableau, and an eighth in `malloc`.
A vector type of 64 bytes went through the stack on processors with only AVX2, so the loops are plain ones.
Not tried: starting a cheap session from the links of a dear one between the same cities.

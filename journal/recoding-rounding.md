# Whole symbols, and when recoding pays

The LP saves 9% on `close`. A plan gives that back in four ways: rounding, the spare symbol (1/k), k coefficient bytes
and the tags on each symbol. The first two want many symbols, and the others few.

## Rounding

The guess was that rounding would be the largest loss, and would need the LP: fix the dearest fractional link down and
up, keep the cheaper, solve again. Both that dive and plain rounding up with trimming are in 14200d7. Loss on 50
sessions of `close`, beyond the spare symbol, with one k tried in each range unless stated:

| Method | k 9-17 | 18-35 | 36-63 | 64-110 | ms a session |
|---|---|---|---|---|---|
| Dive, k chosen by overhead alone | 0.58% | 0.45% | 0.17% | 0.19% | 69 |
| Dive, k chosen to round well | 0.26% | 0.08% | 0.02% | 0.00% | 34 |
| The same, best of four k | 0.13% | 0.02% | 0.00% | 0.00% | 176 |
| Round up and trim, k chosen to round well | 0.40% | 0.08% | 0.06% | 0.00% | 1.3 |
| The same, best of four k | 0.20% | 0.03% | 0.02% | 0.00% | 5.5 |

The choice of k matters and the method does not. An optimum is mostly halves at the uplinks and equal parts across the
middle, so some k + 1 is a multiple of nearly every denominator. The dive was removed. What is left of the 1% between
the optimum and the first plan is the spare symbol.

## By size of generation

All of `close`, weighted by traffic, as a share of three copies (`recoding_bench`). The optimum is 0.458.

| Generation | Best plan | Stripes | Saving |
|---|---|---|---|
| 2 MB | 0.466 | 0.503 | 7.4% |
| 1 MB | 0.468 | 0.503 | 6.9% |
| 400 KB | 0.471 | 0.503 | 6.3% |
| 100 KB | 0.480 | 0.503 | 4.6% |
| 20 KB | 0.501 | 0.505 | 0.8% |

That takes 3.8 plans a session, the stripes included. Each plan also costs its own bytes on every link, so one is kept
only if it wins by 0.2% somewhere, and a tie goes to fewer symbols. Link bytes of the first plans are 0.7% above the
optimum's.

## When it pays

Median saving of the optimum over stripes, for the z = 1 sessions of `close`:

| Fewer uplinks of the two banks | Stripes under $0.03/GB | $0.03 to $0.07 | Dearer |
|---|---|---|---|
| 3 | 1.2% | 5.2% | 11.5% |
| 4 | 0.0% | 2.2% | 5.8% |

The median over all is 7.6% and the most 18%. 1,347 of the 1,560 sessions get a recoded plan. It pays where the middle is
dear and the ends are narrow, and most where z nearly uses the uplinks up: at z = 2 three uplinks force stripes to be
three full copies, and recoding saves 30%. With carriers as the unit it saves only 3% at z = 1, since the middle can
spread no wider than there are carriers.

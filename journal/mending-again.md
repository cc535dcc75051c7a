# Mending again

## The problem

On virtual time at 6 Gbit/s, `close` billed 0.477 of three copies and `close-hostile` 0.492. I logged every generation of a hostile run at 2 Gbit/s beside what its advice would have cost.

| Over the advice | Of the bill |
|---|---|
| Mended plans | 0.012 |
| Stripes, with no mended plan at hand | 0.014 |
| Stripes, while the session might not recode | 0.004 |

The busiest session stayed for seconds on three full copies, at 1.8 times its advice, round relays that were back. Stripes that worked were planned again only after 2 s. An old mended plan
was never improved upon. And mending backed off for up to 10 s wherever stripes had once been best.

## Measuring

The attacker follows the plans, so any change moves it. My first three comparisons showed nothing: resends alone varied from 0.005 to 0.012 of the optimum. So I recorded where it went in one run, and
played that back as fixed faults. That is fair to every session but the one attacked, which it flatters. With the attacker free, the change below gave 0.495 against 0.496, which is within that noise.

| Replayed attack, 2 Gbit/s, one run each | Stand-ins | Resends | Of three copies |
|---|---|---|---|
| One shape and no detours. Only stripes are mended, and they are planned again after 2 s | 0.029 | 0.008 | 0.496 |
| Dear stripes are planned again at once, new damage is always mended, and mending seeks detours | 0.018 | 0.007 | 0.491 |
| That, with a top-up guard four times as lenient | 0.018 | 0.006 | 0.490 |
| As kept, with hedged resends | 0.018 | 0.012 | 0.492 |
| With [cheaper repairs](dividing-the-spare.md#what-it-cost-the-gateway), and later flow control | 0.019 | 0.016 | 0.495 |

The middle columns are multiples of the optimum. The lenient guard gave most of its gain back in top-ups, and was not kept. The goal of 0.490 is missed.

## What a mend should spend its time on

Every session that crosses the largest bank's cheapest uplink, with that relay closed. Stripes add 0.058 to the whole bill.

| Mend | Adds | CPU for 136 sessions, s |
|---|---|---|
| Two shapes, no detours, as before | 0.0216 | 0.68 |
| One shape | 0.0216 | 0.55 |
| One shape, two rounds of detours | 0.0169 | 1.28 |
| **That, with cuts met only to 3%, which rounding makes up** | 0.0168 | 1.11 |
| Two shapes, five rounds | 0.0160 | 3.20 |

Only sessions with 0.2% of all traffic get the detours. On `tight`, whose plans have up to 100 links, the rough LP took a fifth of the time and gave cheaper plans.

Sessions that are advised stripes are mended again. [That once lost](bill-under-attack.md#what-failed), by where it led the attacker. On `tight` it saves 0.023, since a bank with two uplinks left
otherwise sends full copies across an ocean.

## The quiet close

Of its 0.019 above the LP, 0.013 is packets' headers and 0.005 is rounding and the [price of frames](frames-in-plans.md). Halving that price would save 0.002 for 11% more frames.
I expected one price in dollars for all sessions to beat one that follows each session's links. At equal frames it gained 0.0002, and was not built.

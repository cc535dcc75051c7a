# Mending by stake

## The problem

The hostile close billed 0.494 to 0.501 of three copies, against 0.477 quiet and a goal of 0.490. I logged each generation of one run of `bill_bench` at 6 Gbit/s, which billed 0.494.

| Cause, beyond the quiet close | Of three copies | Can it go? |
|---|---|---|
| Mended plans, over the advice. They carried 18% of the traffic, at 5% more | 0.0042 | No. A bank with fewer uplinks needs more surplus on each |
| Stripes and copies, with no mended plan at hand. 10%, at a sixth more | 0.0075 | Down to that 5% |
| Stripes and copies, since the guard against top-ups was on. 4%, at a fifth more | 0.0038 | The same |
| Resends. They held 0.5% of the bytes, at 2.3 times the usual price | 0.0040 | Half, for longer stalls |
| Top-ups | 0.0010 | No |
| Less what attackers did not forward, and the rest | -0.003 | |

Closures kept 30% of the traffic off its advice. So the floor is about 0.484 with every byte of that on a mended plan, and 0.486 with the resends at the usual price.
That takes a mend for the optimum. Five rounds of search find [little more](mending-again.md#what-a-mend-should-spend-its-time-on).

Six sessions with z = 2 paid two fifths of the extra. Their stripes cost 1.3 to 2.1 times the advice, where a mended plan costs 1.07. Three things kept them there.

1. Mending had an eighth of a thread, counted by the clock. Sessions that were already mended spent it on each link that closed or opened.
2. Promises of top-ups go on arriving for half a second after the session has left the bad relay. Each doubled its time on stripes.
3. Once one link of a relay passed a test, its others waited up to 400 ms for theirs.

## Options

The attacker follows the plans, so I played back two recorded attacks on the traffic of three banks, the two largest among them. That is the part that an attack hurts most. One run each, on virtual time.

| Each row adds to the one above | Over the advice | Bill, of the optimum | p99, ms |
|---|---|---|---|
| Before | 0.076, 0.063 | 1.112, 1.091 | 525, 522 |
| No limit on time, a quarter of the stake for a mended plan, and promises on a failed plan are overlooked | 0.052, 0.044 | 1.091, 1.079 | 546, 549 |
| A found failure resets the guard, 32 plans are kept, and other links are tested after 100 ms. Large fill-ins take the usual stripes | 0.045, 0.041 | 1.081, 1.073 | 577, 547 |
| **Fill-ins survive z+1 again, and only the three best kept plans are weighed** | 0.047, 0.040 | 1.087, 1.076 | 637, 566 |

I did not run each change alone, but the log separates the first two. Stripes for want of a mend fell from 0.031 and 0.026 to 0.011 in both. Those for the guard fell from 0.017 and 0.012 to 0.003 and 0.001.
Mended plans rose from 0.021 and 0.020 to 0.032 and 0.028.

It has a price. More is recoded, so more waits at a mixer when the attacker moves, and the p99 is 40 to 110 ms longer. The three banks mended for 13 to 18 CPU-s in 30 s, where the limit had allowed about 11.
Cheap fill-ins were not kept. Tried again on the first attack with a later build, they billed 1.082, and the longest stall was 2.0 s where it had been 1.2.

The timer that looked for lasting failures went too. The stake now starts the whole search as well.

## With the attacker free

Three whole traces at 6 Gbit/s, on virtual time, with the last row and [the changes for backlogs](backlogs.md):

| | Of three copies | Resends' part | p99, ms |
|---|---|---|---|
| Before | 0.4942, 0.4964, 0.4952 | 0.004, 0.009, 0.006 | 518, 669, 560 |
| After (74c607d) | 0.4919, 0.4920, 0.4966 | 0.005, 0.008, 0.008 | 548, 633, 714 |

**The goal of 0.490 is missed,** and the mean gain of 0.002 is no more than like runs differ. On the last two traces the attacker now spent longer on the largest bank's uplinks, which all of its sessions share.
It was not measured in the lab on a quiet machine.

A congested gateway now takes stripes only if they cost at most 5% more, where it paid 10%. [Earlier runs](one-rule-for-losses.md#stragglers) put that at about 0.01 of the optimum. Its processor time at saturation is still unmeasured.

## Short copies

Full copies for generations under 48 KB carried 0.1% of the bytes. With the copies that failures force, they were 1.2% of the frames, so they saved at most about as many. Their 130 lines are gone.

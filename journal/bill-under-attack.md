# The bill under attack

The hostile close billed 0.51 to 0.52 of three copies, against 0.475 with no faults. I expected the gap to be recoded sessions
falling to stripes, and began with the LP. The larger part was something else.

## Where the dollars went

I logged every generation with its plan, its bill, the bill of the best advised plan for its size, and the gateway's doubts.
All figures are shares of three copies. The attack follows the plans, so a repeated run differs by about 0.003.

| Above the best advised plans, which bill 0.472 | Before: seed 42, 1 Gbit/s | After: seed 46, 5 Gbit/s |
|---|---|---|
| A relay of the advice is closed | 0.023 | 0.013 |
| The advice is open, but in doubt | 0.012 | 0.003 |
| Resends, nearly all by z = 1 sessions that cross both attackers | 0.005 | 0.003 |
| Small generations on stripes or copies, with nothing wrong | 0.003 | 0.003 |
| Control | 0.005 | 0.002 |
| The whole bill, which omits what attackers did not forward | 0.515 | 0.492 |

Planning the logged cases again showed that the first row was partly doubt too. Where a closure had broken the recoded plan, stripes
cost 1.26 of the quiet optimum with the surcharges and 1.18 without, and the LP 1.15 and 1.05. Two relays were bad at any time, but the
attacked bank held about ten in doubt, several of them at the cap.

## Doubts

| Rule, on seed 42 at 1 Gbit/s | Bill | Resends |
|---|---|---|
| Every surcharge in full | 0.515 | 137 |
| In full for the z relays struck last, a twentieth for the rest | 0.502 | 111 |
| A twentieth for all | 0.495 | 106 |
| (z/n)² of each, when n relays of the session's plans are in doubt | 0.496 | 48 |

The third row would never move a session off a fixed relay that is slow, or lies. The fourth changes nothing against fixed attackers:
n counts doubtful links that share no relay, which z relays alone cannot push past z. `attacks_bench` on `small` gave the same bills
to three digits for all nine. The power is now 3, which took the second row of the first table from 0.0044 to 0.0033 on seed 44, in a run that
changed the wait after a top-up too.

## Mending

The whole search takes 0.1 to 1 s, and the attacker moves every second. These are logged cases of busy sessions, as multiples of the
bill of the advised plan for 1 MB, with CPU times on a shared machine.

| Method | z = 1 (206 cases) | ms | z = 2 (50 cases) | ms |
|---|---|---|---|---|
| Stripes | 1.091 | | 1.197 | |
| The LP on what is left of the plan, and the stripes | 1.037 | 7 | 1.049 | 34 |
| With one round of detours | 1.032 | 13 | 1.044 | 58 |
| With three | 1.027 | 27 | 1.030 | 130 |

I took the second row. Starting from the stripes alone needed five rounds and three times as long to match it. Offering the cheapest
ways round the failed relay gained 0.3% for a quarter more time. A splice with no LP was not built: the dear cases are lost uplinks,
which change every share.

In a run of 30 s at 1 Gbit/s, 303 solves took 4.1 s. At first the whole search still ran after 3 s on stripes, used up the gateway's
share of time, and kept mending out. It now waits 7.5 s.

## What failed

- **Mending sessions that are advised stripes** (d2f9ae3, removed in 6f97e80). Between near banks recoding pays only once uplinks
  fail, and then saved 6%. But the busiest session's thinnest cut became the sender's two main uplinks, which all of that bank's sessions
  share. On seed 45 the attacker who followed it caused 486 and 883 resends, against 159 without, and bills of 0.501 and 0.511 against 0.496.
  So the figure depends on where this attacker goes: one who keeps to a large bank's uplinks can hold it above a half.
- **Scattering the probes of a closed relay**, to find its return sooner. The three largest banks had 2.16 relays closed on average,
  with it and without. Closures were not stale.
- **More effort for small sessions' LPs.** It saved 0.0005 for a third more time, and 0.0009 for over twice as much.

## What is left

[A later breakdown](bill-by-cause.md) took up most of this.

I aimed at 0.48. Three seeds that I had not used, at 3 Gbit/s for 20 s, billed 0.491, 0.496 and 0.496.
The advised plans bill 0.472 with nothing failing, of which about 0.013 is above the fractional optimum:
the spare symbol, coefficients and tags. Of the 0.013 for closures, two thirds is on stripes: small generations, sessions too quiet to
mend, and near banks. Part of that no plan avoids, since the optimum itself rises 2 to 5% without the attacked relays.

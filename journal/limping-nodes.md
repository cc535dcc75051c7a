# Nodes that limp

Release 0.7.0 left links that limp. That rule [has been taken out](#why-sessions-no-longer-leave-them), and the rules for slow banks stay.

## The problem

Rented hosts lose much of their processor in bursts. On 110 and 250 real machines, half of them under 55% busy, the p99 was 14 to 26 s against a floor of 0.23.
`window` was 34 to 59% of all waiting and `gateway` 10 to 40%. Stripes sat 22 to 44 s in one relay's queue, and senders kept feeding it.

`limp_bench` plays that on virtual time. From second 2 to second 20, some nodes carry a share of what they did before. A *narrow* relay sends slowly, so its own queues grow. A *starved* node reads slowly too, so its neighbours' do.
The workload is `wan` with 160 relays, at 600 Mbit/s for 14 s. In the real lab, a row of `real_links.csv` with no `to` narrows a relay.

| Scenario | Narrow relays, starved relays and starved banks, of 160 and 16 | Share | Attack |
|---|---|---|---|
| Relays | 6, 4, 0 | 0.4 | No |
| Mixed | 6, 4, 1 | 0.4 | Yes |
| Harsh | 14, 10, 2 | 0.25 | Yes |

**The limit.** A bank with one limping relay has others, so sound banks could keep the unhurt p99 of 0.35 s. The first generation to meet a limp adds its audit, which makes about 1 s.
A bank at 0.4 falls 1.5 s behind in each second, so served in order its longest wait is 11 s.

## Where the time went

I guessed that the window was too cautious. A log of each held session showed that it was doing its job, and that no plan ever left the limping relays.

1. A link counted as too narrow only once a session was a second behind its *reserved* rate. Most sessions reserve a megabit or two, and send bursts of megabytes.
2. A few late links passed for a congested mesh, which avoids nothing for being slow, audits almost nothing, and waits up to 10 s to resend.
3. A starved relay looks silent, and is closed. Its late answer withdrew the silence, and sessions went straight back.
4. One starved bank has three to five late links with different relays. That passed for a congested mesh too, at every gateway that sent to it.
5. Sessions that were stuck filled the gateway's window. The others then had no turn in which to show that they were prompt.

## What each change gained

These are single runs: the p99 between sound banks, in seconds. Each row adds to the one above.

| | Relays, seed 1 | Mixed, seed 3 | Mixed, seed 5 | Harsh, seed 4 |
|---|---|---|---|---|
| Before | 10.9 | 11.7 | | 14.5 |
| Audit an overdue landing, avoid the link that holds it, and resend what needs that link | 2.1 | 7.0 | 8.9 | 13.1 |
| Prompt sessions pass the gateway's window, and none waits there over 1 s | 2.1 | 6.0 | 6.6 | 10.3 |
| One late answer marks a link, if most answers are prompt | 0.41 | 6.5 | 1.9 | 10.1 |
| A bank that is behind lengthens only its own sessions' waits | | 1.2 | | 11.4 |
| **It takes a second late answer, to a trace that left after the first came** | 0.82 | 2.5 | 3.5 | 9.8 |

With the quicker resends that landed next, the last row was 0.82, 2.2, 2.8 and 13.1, so the harsh scenario's gain is within chance.

Seeds 3 and 4 of the first scenario went from 11.8 and 8.7 s to 0.69 and 0.59. The second row took the harsh scenario's mean wait for `gateway` from 1,878 to 503 ms, and the third to 60.

The last row is slower, and was needed. Relays that stall or delay for a second give one late answer too, and sessions paid to avoid them after the attack had left.

| The hostile close, 1.5 Gbit/s for 10 s, nothing limping | Seed 2: dollars, p99 in ms | Seed 3 |
|---|---|---|
| Before | 0.1224, 627 | 0.1146, 624 |
| One late answer | 0.1255, 501 | 0.1181, 505 |
| **Two** | 0.1215, 497 | 0.1154, 469 |

## What failed

| Tried | Result |
|---|---|
| A link limps if it gives a burst under an eighth of the plan's rate | Sessions left a link at a fifth of its width for full copies, at 1.18 of the optimum. It is a sixteenth |
| Any lag that such an audit finds is a limp | With 400 ms of jitter on every link the bill was 1.20. Hence the share of late answers |
| Allow 40% of answers to be late, not 15% | No clear gain |
| Avoid a link for 6 to 24 s, and its relays at 0.5 of the usual cost | The same waits, and a bill 4 to 6% higher |
| The share of late answers also gates what audits find | A starved machine gained nothing clear, and the harsh scenario went from 9.8 to 14.4 s |
| These audits back off while they find nothing | A starved machine gained 1 to 5%, and the mixed scenario went from 2.5 to 3.9 s |
| A starved node modelled by a slower cost for each frame | Control frames alone swamped it, which real hosts did not show. It is slower for each byte |

`crowded` was unchanged. `tight` was not measured.

These changes exposed a test that passed by chance. A session that needs a very narrow link went back and forth between `protected` and `degraded` on six seeds of ten, with the new audits or without.
It now stays `degraded` for 3 s after that link has answered late, and none of the ten does.

## On real processes

The same map at 200 Mbit/s, with ten relays held to 12 Mbit/s, on four cores of a machine whose load was over 200. In turn, the p99 was 1.86 and 0.70 s, against 1.70 and 2.08 for 0.6.0. At 5 Mbit/s it was 5.6 and 0.91, against 2.26.
The machine's noise is as large as any gain, so **the gain is not shown there**. Last stripes still took 10 to 25 s in both builds. Three of the seven runs, one of them of 0.6.0, had thin generations.
The lab stops 20 s after the last receipt, when those relays were still sending. No node counted a shed frame.

## What stands in the way

- **A burst is in the queue before anything is known.** A window is 400 ms of the rented rate, which is many seconds of a limping link. Each gateway learns for itself, and again whenever it tries the link. A relay could announce its own queue, as it does a link that is down.
- **One machine that is starved as a whole** drains a little later: in 34.9 and 26.2 s, against 30.7 and 24.6, with about twice the resends (`overload_bench`, every node on 0.9 and 1.1 cores). Leaving a link gains nothing there. 120 seeds of the simulator's overload series failed as often as before, five, and resent 219 generations of 26,000 against 11.
- **The harsh scenario.** Over 15% of answers are late, so the mesh counts as congested, and a true loss waits up to 10 s.
- **A limping bank's own sessions** still have a p99 of 14 to 17 s, and single stalls of 8 to 13 s.
- **The bill.** Detours and resends added up to 14% to it in the mixed scenario, and a fifth in the harsh one.

## Why sessions no longer leave them

The hostile close's mean bill rose from 0.503 to 0.5105 of three copies with 0.7.0. I guessed that the rule on late answers fired on a busy machine. It was mostly the audits.
A log of each link that was marked showed two kinds of needless mark:

- **An attacker had just left the relay.** All that it held is late at once. With `stall` attacks and no busy processor, 57 of 62 marks were at such a relay, and sessions then avoided a sound uplink for 3 s or more.
- **The machine was busy.** Some route of a plan is then queued while another is prompt, by chance. In one run 50 of 110 marks were on links with no fault in the last 3 s.

The bill is from `bill_bench --cores 7`, for `close-hostile` at 1.5 Gbit/s for 15 s, on seeds 12401 to 12404. That machine is fuller than the lab's. The p99s on the right are `limp_bench`'s, for `wan` at 600 Mbit/s
with 6 narrow and 4 starved relays of 120, on seeds 1 to 3. Each cell has one run for each seed, and each row changes 0.7.0 by itself.

| | Bills | Mean | Mean p99, s | With limping relays: p99, s |
|---|---|---|---|---|
| 0.7.0 | 0.534, 0.495, 0.520, 0.531 | 0.520 | 6.0 | 0.52, 0.88, 0.45 |
| It takes a second sighting, by a trace that left after the first | 0.520, 0.495, 0.501, 0.512 | 0.507 | 4.4 | 0.66, 1.17, 0.54 |
| That, and audits mark nothing while 15% of answers are late | 0.523, not run, 0.501, 0.517 | | | Not run |
| Audits mark nothing while the mesh lags | 0.520, 0.495, 0.497, 0.511 | 0.506 | 4.0 | 0.56, 2.96, 0.72 |
| Nothing is audited or marked while it lags | 0.525, 0.500, 0.514, 0.511 | 0.513 | 5.7 | 0.69, 6.81, 0.75 |
| No audits: only late answers mark | 0.515, 0.490, 0.513, 0.507 | 0.506 | 4.6 | 0.70, 5.45, 0.54 |
| What waits on a link that limps is not resent early | 0.527, not run, 0.518, not run | | | 0.52, 1.51, 0.47 |
| The first mark lasts 1 s, not 3 | Not run | | | 1.04, 1.32, 0.59 |
| **No link is ever marked** | 0.517, 0.491, 0.496, 0.500 | **0.501** | 4.3 | 10.0, 4.94, 3.30 |
| That, and without the rules for slow banks | 0.513, not run, 0.499, 0.498 | | | Not run |

Most of the difference is resends: 0.024 of three copies against 0.012. Runs that differ by a few marks differ by up to 0.017, so the middle rows cannot be told apart.

No gate brought the mean down to that of no rule. A second sighting was the best balance, and is the one to try again. It took 4.6 s over a lone session's burst, where the test allows 2, and broke the test of relays that stall in turns.
The rule's gain was never shown on real processes, so it went, with 150 lines. **That gives up a tenfold gain on virtual time**, and the two tests of it now mark an open bug.
A relay that announces its own queue would need no guess by each gateway.

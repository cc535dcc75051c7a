# One controller, and one record for each link

The windows and the congestion flag below have since been [replaced](hedges-and-lag.md).

## The problem

The sender had 54 mechanisms and 162 constants, many there to undo another. On real links it took a repair for a queue or a silent relay.
One relay that answered late put `infeasible` off from 2.5 s to 21 s, and `422` went on for 6 s after a cut had healed.

Five small changes came first: deadlines and trace timeouts allow two repair round trips, windows and credit are three times larger, marks stop at
the reserved rate, and bursts leave a tenth of the bottleneck for headers.

## Each rule, switched off alone

These are single runs on virtual time, after those five changes. The first three columns are bills as shares of three copies: hostile `close` at 1.5 Gbit/s,
`crowded` and hostile `small`, by `waits_bench`. The attack follows the plans, so 0.003 in the first and 0.015 in the third are noise. The last two are
hostile `close` with London on 0.4 of a core, by `overload_bench`.

| Switched off | `close` | `crowded` | `small` | Frames shed | Longest stall, s | Outcome |
|---|---|---|---|---|---|---|
| Nothing | 0.492 | 0.513 | 0.579 | 1 | 7.1 | |
| Insisting on the reserve, and deafness | 0.492 | 0.513 | 0.579 | 1 | 7.1 | Gone |
| Holding the pace for a jam | 0.492 | 0.513 | 0.579 | 1 | 7.1 | Gone |
| The paced window | 0.492 | 0.513 | 0.579 | 1 | 7.1 | Gone |
| Patience on a relay's word | 0.491 | 0.513 | 0.575 | 1 | 7.1 | Gone |
| Returning to the advice when crowded out | 0.492 | 0.514 | 0.579 | 2 | 7.4 | Gone |
| Waiting for a second late answer | 0.492 | 0.513 | 0.579 | 3 | 7.4 | Kept: see below |
| A fresh pace after a failure | 0.491 | 0.513 | 0.598 | 1 | 7.3 | Kept |
| Marks | 0.492 | 0.517 | 0.579 | 3 | 7.5 | Kept |
| Stripes under lag | 0.492 | 0.513 | 0.575 | 4 | 11.6 | Kept |
| No sending while answers are overdue | 0.492 | 0.513 | 0.589 | 73 | 7.4 | A sample for the window |
| The gateway's window | 0.492 | 0.513 | 0.579 | 74 | 9.5 | Kept |
| The lag gauge | 0.492 | 0.513 | 0.579 | 18 | 10.4 | One flag |
| The ration for slow relays | 0.490 | 0.513 | 0.583 | 25,044 | 40.3 | The same flag |
| Weighing doubts by their number | 0.496 | 0.513 | 0.598 | 0 | 7.6 | Kept |
| Mending | 0.493 | 0.514 | 0.580 | 1 | 8.0 | Kept |
| Surcharges after a failure | 0.492 | 0.512 | 0.578 | 1 | 7.7 | Kept, for flapping and slow links |
| Trying a link's ends by other links | 0.486 | 0.513 | 0.563 | 2 | 6.8 | Only after a second failure. Nothing is named without it |

Holding back for a backlog on the sender's own uplinks, and taking a stalled session out of the gateway's window, moved nothing either. They stay,
since these workloads have no link faster than its sender and no dead peer under load.

## Wrong guesses

**That a bound on outstanding tests is enough.** A test that times out frees its place while its frames still wait in the starved machine. And forty gateways at 46
messages a second each are more than that machine can carry. With only the bound, it never recovered: 2,449 batches had no receipt. A ration for each late link
did not help. What does is that every gateway stops nearly all diagnosis while more links are late than z relays explain.

That flag is also the one thing that can put off a refusal, so it must not come on by accident. Each of these did that in the simulator:

| Cause | Change |
|---|---|
| An attacker who moves leaves two relays looking late | It takes 2z relays, unless a generation has really queued |
| A bank's pause makes all its links late at once | It stays on only as long again as it has lasted |
| Clocks a tenth apart make a prompt link look 100 ms late | A hop's hold counts for a quarter more, and each timeout is a fifth longer than the next |

**That a back-off could stand in for a second late answer.** Virtual time has no scheduling noise, so the rule seemed idle. On a machine with a load of
over 120, each pause narrowed a window, and `small` at 600 Mbit/s had a p99 of 3.4 and 3.5 s. With the rule back it was 0.2 and 0.4 s, as 0.2.0 gives.
On six starved machines a like rule gained about a tenth of goodput, within the noise, and no window at all thinned the surplus twice. The price shows on the starved machine of
the first table, which now sheds 2 to 38 frames.

**That measured lateness is enough to time a resend in a starved mesh.** The queues grow faster than samples return. With `small` on one core of a busy machine, six runs
resent 29 to 88 generations and billed 1.141 to 1.227 in dollars, and five broke promise 5. Waiting twice the lateness and 2 s more while congested gave 0 to 8, and 1.112 to 1.131.
Waiting as long whenever the window has a limit gave no more: 0 to 13, and 1.106 to 1.145. Neither narrowing the window at the first late answer, nor waiting out a reported silence, helped.

**That a new plan should lift the window too.** Overload makes links seem to fail, so the window never held: 1,675 and 2,398 frames were shed, against 21.

**That all of a lost plan's generations should go again at once.** For the same reason it shed 67 and 237 frames, against 1 and 0. Only the one resend that
was testing the way goes again.

**That reports would find a wide cut by themselves.** A link reports only once something is sent on it, so each dead relay took another second. A session
that finds an outage now traces its spare routes. That alone took late refusals from 23 to 5 in 300 seeds.

**Trying all of a relay's other links at the first silence.** On a busy machine each false silence then bred twelve more.

## Where it stands

| | Before | After |
|---|---|---|
| `infeasible` after a relay that delays, and `422` after a cut heals, in the lab | 21 s, 6 s | 1.9 s, 0.1 s |
| `crowded`, p99 on virtual time | 3.9 s | 3.2 s |
| The starved machine: last receipt, and frames shed | 23.3 s, 1 | 24.3 to 25.2 s, 2 to 38 |
| Hostile `close`, with link state sent in both | 0.488 | 0.493 |
| Named constants in `sending` and `blame` | 162 | About 100 |
| Their lines | 4,641 | About 4,500 |

Single runs over the kernel's network stack, on a quiet machine. Bills are dollars on the wire over the optimum.

| Workload and loss | p99, or Mbit/s | Bill |
|---|---|---|
| `wan`, 0.1% and 1% | 243 and 316 ms | 1.059 and 1.066 |
| `uneven`, 0.1% | 45 ms | 1.029 |
| `far`, 0.1% and 1% | 1,463 and 1,451 Mbit/s | 1.029 and 1.061. In the second, receive buffers dropped 40,000 packets |
| Hostile `close` at 600 Mbit/s, churn only, 0.1% | 392 ms | 1.095 |

The code is hardly shorter. Plan choice, the handshake and control routes are half of it and did not change much, and reports, narrow links and what to restore are new.

A relay that only delays now stays in a plan for about 5 s, where it was 2 to 4, since a link is allowed time for repairs. A silent cut of more than z stripes
stalls its session some 250 ms longer, for the same reason.

A few simulator seeds in a thousand still refused a broken cut later than 3 s, until [links gave their own evidence](proving-a-cut.md).

## The hostile bill

Three ways to lower it each moved two traces by under 0.004 of three copies, and in no one direction: trying a link's ends only after 1.2 s, no probation after a
first reported outage, and mending sessions a fifth as busy. None was kept. The first did send 3 to 7% fewer frames.

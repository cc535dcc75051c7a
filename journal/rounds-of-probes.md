# Rounds of probes

## The problem

A relay that rewrites spoils all symbols, but only half of the other frames. So a round of traces, an acknowledgement or a handshake crossed it by chance, and renewed the [lease](route-lease.md) on a broken cut.
The old guard waited for audits to prove more than z such relays. After a lag those take 4 s, and a gateway that has just started has none.

## The design

The lease notes *trouble*: a start, a short or overdue generation, a round that fails, a doubt. It then ends one term after the trouble, unless something later accounts for it.
That is a whole generation, a round whose traces follow probes, or answers that are themselves late. This replaces the count of spoilers, its distrust of traces, and the lease that came with a handshake.

## What was tried

The trial is `RandomAnswers.AreRightAndInTimeWhenRelaysRewrite`.

| Option | Result |
|---|---|
| 0.6.0 | Of 120 maps, 10 gave a wrong `202` and 2 a late `422` |
| Every round probes | Not built. A sparse session has a round for each batch, and a probe with its plan costs several times its trace |
| Probes after any trouble | None wrong in 120. But a starved machine never delivered its last 21 batches: every generation there is late, and each round added two plans a route |
| Late answers account for trouble, and a congested gateway probes only after traces have come back promptly | That machine recovers |
| The trace follows its probe by 15 ms, as the tester's does | A gateway that runs for 1 to 20 ms between pauses never passed a round. They now leave together, and a trace that overtakes its probe in a queue counts as an answer |
| A round's probe also clears its links | A session on a very narrow link changed state 5 to 7 times, where 4 are allowed. Any relay can tell this probe from data, so it now shows only failures |
| A round of probes with each handshake | A starved hub had 519 of 598 sessions back in its usual time. The first batch now pays that round trip |
| Trouble dates from the generation that is reported | One map accepted at 3.2 s, since flippers had spoilt the first reports. It dates from 700 ms earlier |
| An excused round clears trouble up to its own sending | Another did. It clears only up to the oldest trace that it rests on |
| A refusal for rewriting stands while its doubt does | Kept. One map in 200 still alternates between `422` and `503`, because the doubt itself comes and goes |
| **As kept** | None wrong or late in 80 new maps |

## Rounds that outlast a lag

With probes, the hostile close had stalls of 4.6 and 5.0 s, of which 4.3 s were a wait for the lease after `stall` attacks.
I first looked for a trouble that no round could clear, and found none. A log of every round in `bill_bench` showed rounds that *lasted* 4.25 and 4.41 s.

A stalled relay releases all its answers when the attacker moves on, and for a moment the gateway takes that for a lag of the mesh. A round that leaves then
waits twice the lag, up to 4 s, before it tries spare routes, and gives its traces 3 s more. The next round began only when the last trace was in.
That is older than probes. But trouble now ends the lease, so batches wait for such a round more often. No batch of those runs did, so the link to the lab's stalls is inferred from the cause and the length.

The next round now leaves once the lag has halved. These are the longest waits in ms, on virtual time, when relays stall just after every link was up to 1 s late.

| Map | The lag lasted | Before | After |
|---|---|---|---|
| Two routes, one stalls | 1.8 s | 4,266 | 918 |
| Four routes, the usual two stall | 1.2 s | 5,175 | 1,595 |
| The same | 1.4 s | 5,216 | 5,216 |
| Two routes, one stalls | 3.2 s | 3,981 | 2,510 |

A lag that has lasted is believed for 3 s after its last late answer, so the wait can still be as long. Rounds that overlap whatever the lag would end that, but they add traces to an overload, and I did not build them.

Leaving the first round at its first failed trace was meant to bring the `503` within 3 s after a slight lag. Of 40 start times it left 6 late, from 10, and was not kept.

## What is left

A session that has been idle, and has seen no trouble, still renews by traces. Its first batches can then be accepted for one lease. With two flippers on three routes, 13 of 100 seeds accepted 3.1 s after the break, 3 after 4 s and none after 8 s. Probes would close that only for relays that cannot tell them from data.

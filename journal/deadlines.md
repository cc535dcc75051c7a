# When a mixer stops waiting

## The problem

A mixer should send once all its inputs are in, but a silent relay must not hold it for ever. If a mixer gives up before
an honest one upstream has finished its own waiting, one failure becomes two, and the generation is lost.

## First version: a timer from the generation's first symbols

This was the first design. The sender worked out, for every set of z failures, the latest that each mixer could send,
and gave each edge a wait to cover it. A mixer cannot tell whether its first symbols came promptly or from a mixer that had
waited, so when one silent relay feeds both, the second waits all over again. The waits then double along a chain. I knew
that on paper, guessed that chains would be short, and capped waits at one second with the comment that a late timer "only
costs time".

That was wrong twice. On `small` (15 to 20 relays a plan) all nine misbehaviours cost no resend. On `close`, the plan for
bank-09 to bank-02 has 59 relays, and its waits ran 189, 440, 520, 966 and then 1,000 ms for the last third of the plan.
Equal waits are not staggered. With one dropper on the thinnest cut, 26 of 383 generations were resent and the session
stalled for 1,286 ms (`attacks_bench`, virtual time).

## Options

| Option | Why not, or result |
|---|---|
| No cap | Correct, but over a second on that plan for any generation behind a silent relay, and growing with depth |
| Each frame says how long it has been held | Not built. A liar overstates it, and a mixer fires before honest input can arrive |
| A waiting mixer sends a small "started" frame ahead | Not built. It needs its own authentication, or a liar starts timers early, and it adds frames, which are what costs CPU |
| The generation says when it left, counted from its plan | Chosen |

The plan is signed and the header is under every tag, so neither can be sent earlier or altered. A relay can only make them
arrive later. The least of (arrival minus time of leaving) over everything seen therefore bounds the sender's clock from the
safe side, and needs no agreed time. My first sketch took that minimum over symbols only. It fails under a steady fault,
because a mixer behind a waiting one never sees a prompt sample. So the plan itself now floods at once, without waiting for
symbols, and is that sample. That also installs a standby session's full plan for free.

Absolute deadlines have a weakness that the old ones lacked: if everything is late together, a mixer's first input is already
past the deadline. Hence the least wait of 80 ms, which adds up linearly and is in the sender's calculation.

## Result

| bank-09 to bank-02, one dropper | Worst delay by the plan | Resent | Longest stall |
|---|---|---|---|
| From the first symbols (commit 397045a) | 1,309 ms | 26 of 383 | 1,286 ms |
| From the plan | 521 ms | 0 of 367 | 473 ms |

Those figures are with a slack of 160 ms. It went from 90 to 160 and then to 300 ms, each time after a run on a crowded machine
showed generations going out thin with no fault. It costs nothing while all inputs arrive. Topping up a mix when a late input
comes would be the real cure, and [was built later](top-ups.md).

Two more came from tests. The simulator found stalls just over 2 s on slow links, where a slack of 1.2 s was doubled by a liar's
word on lateness, so the slack is at most 700 ms and each step of patience adds at most 80 ms. And on a starved machine, a carrier
that rewrote cost resends in about one run in six. I took that for the resend timer and lengthened it, which changed nothing. The
generations were undecodable: the 15 ms between one mixer's deadline and the next was less than a busy processor's delay. The stages
of a plan now share 450 ms.

The last was on the deep plan again: 183 resends in 1,685 behind one dropper. Patience stretched the least wait, which the sender's
calculation took as fixed, so one loss raised the patience and that broke the stagger for good. With the least wait fixed, and
room for one other generation on each link, the same run has 2 in 1,142. The one that I traced fell short by chance:
see [simulator.md](simulator.md).

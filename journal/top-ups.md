# Topping up a late mix

## The problem

A mixer that met its [deadline](deadlines.md) sent what it had, and threw away what came after. One busy processor then thinned a cut
for good. The only defence was slack, which had grown to 300 ms and a stagger of 450 more. Every large batch behind a silent relay paid
that, and overload still beat it.

## Options

| Option | Why not, or result |
|---|---|
| Wait long, and let the sender say when to go | Not built. It adds a round trip to the first failure, and the sender cannot tell silence from lag either |
| Mix everything again on each late input | Not built. The frames double at every stage |
| One top-up, when all inputs are in (commit 55ba69d) | No thin generation from lateness alone. But behind a silent relay "all" never comes, so the stagger had to stay |
| Two: one 40 ms after the first late input, and one when all are in | Chosen |

A top-up mixes only the late symbols, so the mixer keeps nothing after sending. That is enough: q random mixes of A and B together are
sums of q mixes of A and q of B, and so lie in the span of the two frames.

With that, an early deadline costs only bytes. The slack went to 70 ms and the stagger to 160, and [later lower](waits-under-attack.md).

| `close` at 6 Gbit/s, one run each | p99 within z: under 64 kB, under 1 MB, larger | Top-ups sent |
|---|---|---|
| Hostile, 300 and 450 ms, on disk | 427, 514, 631 | |
| Hostile, 70 and 160 ms, tmpfs | 393, 439, 546 | 340 |
| No faults, 70 and 160 ms, tmpfs | 261, 273, 393 | 44, in 4,662 recoded generations |

The disk differs between the first two rows, and runs vary by as much as this gain, so it is weak evidence. On virtual time the deepest plan of
`close` stalls 445 ms behind a dropper, with no resend in 1,129 generations.

## What it gave an attacker

A bad relay can now triple what flows behind it. I answered that by moving the session to stripes for 10 s when its receiver saw a top-up,
and was wrong twice.

- Ten seconds on stripes cost more than the top-ups did. It is now half a second, doubling.
- A review found that the attacker need only promise, and deliver 3.99 s later. Every generation of those 4 s is then billed three times
  before anything is seen: 1.41 times the optimum over 20 s. The receiver now reports the promise, and the worst is 1.19. The attack is
  `top-up`, among the misbehaviours.

One gap stayed. A bad input could spend a mixer's first top-up and keep promising, so that an honest input which was also late never left.
The limit of two frames has since become [a limit on rank](bugs/resend-within-z.md).

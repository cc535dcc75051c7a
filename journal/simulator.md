# The simulator, and what it found

The promises are about rare meetings of faults, and a lab run of real processes tries a handful in a minute. The cores read
no clock and own no socket, so the same code runs on virtual time, at about 0.2 CPU-s for a run of some 70 batches and 10 s of faults.

## Choices

- **Two banks and few relays, many seeds.** A third of a run's CPU is Curve25519, which grows with the nodes. Eleven fixed
  networks are refined once and inherited by each seed's process. In the barest ones, with no spare route, an attacker cannot be
  avoided, and five of the first seven false accusations came from there.
- **Each run leaves out half the kinds of fault,** so that the others meet often.
- **Durability is checked at a gateway's start, before it speaks.** Seen from outside, a sender refills a receiver that
  acknowledged too early, and the bug is hidden unless a reader happens to ask in between.
- **Planted bugs are edited copies of one source file.** A wrapper at a port could fake the symptom, but would show only that
  the checker reads its input. A changed line shows that the faults reach that line.

## Bugs in the product

| Found by | Rate | Cause | Fix |
|---|---|---|---|
| `blame` | 7 of the first 1,500 seeds | Symbol tags nested, but the MACs of control messages did not. A bad relay spoilt the receiver's MAC in a trace, the next relay passed it on, the receiver dropped it, and that honest link looked silent. With the attacker's own link, two neighbours accused an honest relay | Each MAC covers the later ones |
| `progress` | 3 of 1,500 | A plan signed while the sender's clock was days behind had expired for every relay. It was renewed by the steady clock, so the session stood for an hour after the clock was put right | Renew by the wall clock too |
| `progress` | 2 of 4,000 | In a nearly full spool, batches that waited for their `After` predecessor held the room that it needed. It was refused, they timed out, all were repeated, and so on for ever | A batch that can be numbered turns the waiting ones away |
| `progress` | 1 of 4,000 | A rolled-back receiver's refill filled its inbox short of where the bank had read. Collecting was refused until the refill ended, which needed a collection | That request now collects what is there |
| `progress` | 1 of 20,000 | A forger had the last link muted for a plan, and a reset lost the receiver's one report of it. A pause had stretched the round trip past the time for which a generation can be traced, so the sender resent on that plan for ever | A second loss renews the plan |
| `stall` | 1 of 4,000 | A liar's congestion marks held a session with two uplinks at its reserved rate, so 3 MB took over 2 s | None: the checker was wrong to call it a stall, though a liar can still slow a burst |
| A profile | | 8% of a run was one copy. With libstdc++ 12, `std::ranges::copy` from constant bytes is a byte loop, and joining buffers used it too | `std::copy` |

No run released a wrong byte, lost an acknowledged batch, or broke the order.

## Faults in the simulator

- **The planted reordering survived 800 seeds.** A sender renumbers only when an old disk holds pending batches and the
  receiver has gone on without them, and backups from one timeline almost never do. Once a disk that was put aside could come
  back later, it was caught within 26 runs. Without the planted bug we would have believed that path tested.
- **Three checkers asked for more than is promised.** A process that has not yet heard of its clone may refuse a chain read from
  the clone. A 400 KB spool can take over a minute to drain, so there `progress` allows 30 s between batches in place of 60 s in all. And
  `stall` allows a batch its time at the reserved rate, since the liar above slowed the session and never stopped it.
  Each excuse at first covered every run. Each now holds only where its cause does: the process lacks the batch whose chain it
  refused, the spool or inbox is small, or a relay has lied and the stream still moves.
- **The model bank was careless.** After both disks were lost it reported its old place as collected, on a chain where that number
  meant batches it had not read. A real bank can do the same: it should collect only after a read that passed `Previous-Chain`.

## The first whole sweep

Seeds 1 to 100,000 at commit 9927619: 14 fail, and these are open.

| Checker | Seeds | What is known |
|---|---|---|
| `stall` | 5531, 11275, 35659, 57675, 63699, 65283, 69243, 89064, 91619, 92939 | All but 89064 have an attacker on the move. Not traced. An earlier one like them was a resend on a plan with a muted link |
| `surplus` | 11854, 14936, 16672 | In the last two the receiver was short by one rank with every input in, which looks like the chance that a random code has. The checker allows none |
| `containment` | 34626 | Symbols left before their plan, after a lost disk. Perhaps a full control queue dropped the plan. Not traced |

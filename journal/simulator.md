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

Seeds 1 to 100,000 at commit 9927619: 14 failed.

| Seeds | Cause | Fix |
|---|---|---|
| `stall`: 5531, 35659, 63699, 69243 | An attacker that moves while a generation is on its way can spoil every route of it, and then the receiver has nothing to report. The resend waited for the round trip and four deviations, whose samples took in earlier repairs and mixers' deadlines: 1.7 to 2.2 s on a plan of 250 ms. No poll was sent at the due time either, which added up to 1.1 s | Only lateness beyond what z relays can cause delays a resend, and the sender polls when one is due |
| `stall`: 11275, 57675, 65283, 91619, 92939 | The same slow timer, after a loss that need not have been. A bad tag closed a link for the life of the plan, so a forger that had moved on counted as two failures, for resends too | The link is closed for 250 ms |
| `stall`: 89064 | Behind a silent relay each recoded generation waited 1.3 s, with congestion marks stretching the deadlines. The window took no account of that, so a large batch waited once for each window | On alert the window covers the wait, and hearsay stretches no plan past 1.2 s |
| `containment`: 34626 | Batches being fetched back filled a slow link's control queue. A plan was dropped there and counted as sent | Plans have room of their own |
| `surplus`: 11854, 14936, 16672 | Every honest link delivered in time, and the receiver lacked one rank by chance | Made rarer, and the checker was wrong: see below |

### The margin

Any change reshuffles the seeds, so a seed that passes again shows nothing. The simulator now counts how long each run stalled.
These are runs with a stall over each length, from `simulator 200001 32000 --scenario moving-attack` (4,000 runs):

| | 1 s | 1.25 s | 1.5 s | 1.75 s | 2 s | Resends |
|---|---|---|---|---|---|---|
| Before (118d1b4) | 56 | 15 | 7 | 5 | 1 | 992 |
| With these fixes alone | 28 | 6 | 4 | 1 | 0 | 628 |
| With the first admission control too (36ccd0d) | 438 | 283 | 211 | 149 | 108 | 425 |
| With top-ups and credit (55ba69d) | 30 | 10 | 7 | 1 | 0 | 691 |

With the fixes alone, the 12,500 runs of that scenario among the first 100,000 seeds all pass, and none is over 1.75 s. Five
losses in a row, 4 s apart, took up to 8.5 s to repair and now each takes under 1 s (`RepairTime`).

The long stalls that I traced in what remains are a recoded generation lost on links of 50 to 150 Mbit/s, whose plan allows 1.15 s for
its deadlines, or a burst of large batches resent at a pace that the losses have lowered. A second loss of the same bytes would take
either past 2 s. The receiver could call the first lost at its own deadline, some 450 ms sooner, but that is the margin which a crowded
processor needs, so it is not built.

My first timer measured a repair against the plan of the resend, which is stripes. After one lost recoded generation that put the
next due time at 2.2 s. It is measured against the first sending's plan.

### Shortfalls by chance

[spare-symbol.md](spare-symbol.md) measured one tight cut, at about one generation in 100,000. Yet bank-09 to bank-02 on `close` resent
2 of 1,142 behind a dropper. A mixer drew each link's weights apart, so wherever a plan split a mix and joined it again, a rank was
lost one time in 256. A plan of 59 relays has dozens of such places and one spare symbol. A mixer's weights are now one Cauchy code of a
random basis, so that any of its symbols are as independent as they can be.

| `shortfall_bench examples/close bank-09 bank-02`, of 10,000 generations | Mean over the silent relay | Worst relay |
|---|---|---|
| Drawn apart (118d1b4) | 2.0 | 13 |
| One code (5510705) | 0.1 | 2 |

`attacks_bench` then resent none of 3,425 on seeds 5 to 7. What is left is two mixers that cannot see each other's weights, as in
seed 14936. Only a second spare symbol, at 1/k of the bill, would make that rarer, and it is already far inside one in 1,000.

So a checker that allows no resend must fail a few of any 100,000 seeds. It now excuses one generation in a run if the wiretap
proves it chance. My first proof asked only that every honest link had delivered in time, and a planted bug that sent two symbols too
few passed for chance in three runs of four. Each link must also have carried all that its mixer had for it, and all four now fail.

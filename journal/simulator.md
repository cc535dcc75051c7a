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
seed 14936. Only a second spare symbol, at 1/k of the bill, would make that rarer, and it is already far inside one in 1,000. `Coding.TwoMixersAlwaysFillACutBetweenThem` shows it, and is expected to fail.

So a checker that allows no resend must fail a few of any 100,000 seeds. It now excuses one generation in a run if the wiretap
proves it chance. My first proof asked only that every honest link had delivered in time, and a planted bug that sent two symbols too
few passed for chance in three runs of four. Each link must also have carried all that its mixer had for it, and all four now fail.

## Late refusals over packets

With `--cut`, 4 of the first 1,000 packet seeds refused later than 3 s, and none of 1,900 on ideal links. Printing each trace and each link's rate gave these causes.

| Seed | Cause | Fix |
|---|---|---|
| 3000135 | A link fell from 125 to 0.4 Mbit/s with no queue and no loss. A fast clock had timed a lazy acknowledgement's wait, so one round trip came out too short and all later ones looked queued | A quarter of the wait counts as doubt, both ways |
| 3000457 | A hole stopped a healed link for 4 s. The receiver sends little, and still timed its requests by the round trip of a slow spell | It asks at least every 400 ms |
| 3000995 | The plan was lost between two batches, so no spare route was traced, and three dead relays were found one by one. Then came the whole wait for a lasting silence | Any busy session traces them. A silence that an end reports has lasted 0.8 s already, and needs only the two tests |
| 3000530, 3000663, once the first two were fixed | Late answers made the mesh seem congested for a moment, which put off the next round of tests by 2 s | Rounds are skipped only while it is congested |

The next 4,000 packet seeds found six more, and only three of them were late refusals.

| Seed | Cause | Fix |
|---|---|---|
| `blame`: 3000891 | A relay dropped all data for 1.4 s. Repairing it in every round trip used up the link's 8 MB, so the link stayed dead after the attacker had moved on | Repairs of the same bytes back off |
| `progress`: 3010546 | Stale reports of two links out of a relay closed it, and links out of a closed relay were not tested | They are, if no link into it is |
| `bystander`: 3010917 | One forger left an idle session short, which drew 50 probes a second | They back off unless more than z relays have failed |
| `cut_timing`: 3002500 | The news of a slow link outlived the slowness, and doubled each trace's timeout | Its end is news too |
| `cut_timing`: 3011449 | The cut came while the mesh still counted as congested, when each trace waits 3 s | None. Refusing on reports alone would mend it, but a starved machine's links fall silent too |
| `cut_timing`: 3002470 | The cut came during a handshake, whose routes are not traced for 1.2 s. Batches were refused meanwhile, as `catching_up` | None |

Another 4,000 packet seeds, with most or all of those fixes, left four failures. Two are cuts in a congested mesh again (3021261, 3031161), which
ideal links show too (1193, 502564). In 3031131 (`stall`) a relay dropped nearly all data for 3 s. Its link took that for a policer, fell to
3.4 Mbit/s, and was still there 2 s after the attacker had moved on. In 3021686 (`surplus`) a generation was resent as an attacker
began to stall, and the cause is not known.

## A sweep of 100,800 seeds

All ran with `--cut`, before a link's rate could rebound and before resends waited longer in a congested mesh. 56 failed, and none lost or altered a batch that a disk still held.

| Seeds from | Run | Failed | Checkers |
|---|---|---|---|
| 700,000 and 1,700,000 | 50,400 | 16 | 15 `cut_timing`, 1 `progress` |
| 2,700,000 | 25,200 | 5 | 2 `cut_timing`, 2 `bystander` (2718345, 2724505), 1 `stall` (2720522) |
| 3,700,000, over packets | 25,200 | 35 | 17 `blame`, 12 `cut_timing`, 3 `stall`, 2 `surplus` (3700726, 3702694), 1 `bystander` |

The `blame` and `cut_timing` failures led to [a new proof for refusals](proving-a-cut.md). Two others were the simulator's own.

- **716263 (`progress`).** After both disks were lost, the model bank took its place from a gateway that was still catching up. That gateway's mark was past its last batch, and it
  rightly took the mark back. The bank had skipped two batches, and waited for one for ever. It now starts no later than the last batch.
- **2704463 (`cut_timing`).** A delayer that turned honest wrote all that it held into an ideal link, which took any amount and was blocked for 2 s. The real link closes 8 MB past its room, and the ideal one now does too.

## Rarer seeds

The last 19,600 seeds before it had all passed, but a sweep of 100,000 at 10c70da failed seven.

| Seeds | Cause | Fix |
|---|---|---|
| `progress`: 2804144, 2811360. `cut_timing`: 2803236 and 2814444 also pass since | A wake from another incarnation ended the handshake, to save a round trip at a failover. A relay replayed those of incarnations that were long gone. The ration for such tries was charged for tries that it did not hold back, and ran over 30 s into debt | That short cut backs off while it proves needless. Restarts have their own ration, and debt is capped |
| `cut_timing`: 3922122 | A link that was already silent at its first test still waited 1.1 s. In a congested mesh, one that no news covered was tested every 2 s | The silence before it was found counts, and such links are in every round |
| `cut_timing`: 3924737 | After a spell of jitter a link took 4.6 s to carry a trace, and it was the only way to a dead relay | In the link's rate control |
| `progress`: 806695 | Batches were lost. A bank collected ahead of its refill, the sender's disk then went too, and the receiver failed before it heard so. New batches under those numbers counted as collected | The sender numbers none until the receiver has taken the collection back and synced that |

A sweep of 100,000 new seeds at 2bc4ec8 then failed three.

| Seeds | Cause | Fix |
|---|---|---|
| `cut_timing`: 873478, 2868390 | The simulator's own. Its ideal link looked for silence only after a write, and a full window allows none | It keeps looking behind a backlog, as the real link does. It still finds silence some 110 ms sooner than that. The sweep was not repeated |
| `surplus`: 3952880 | A mixer holds its last top-up until all that were promised have come. A bad relay withheld, so two never came, and a late honest symbol was not passed on | **None.** A longer wait at the sender broke the limit on stalls. Not waiting for promised top-ups passes this seed, but drops honest ones that are only late |

## A resend in vain after a repair

Seed 712433 with `--cut` gives no `202` within 2 s of the repair. We first suspected the new rule that leaves a stale round of traces, but it never fires in this run, and a round passes 0.66 s after the repair.

| Time, s | Event |
|---|---|
| 20.20 | Two of the sender's three relays lose power |
| 20.60 | A generation leaves. The receiver gets only part of it, and keeps that for 3 s |
| 23.14 | The relays are back |
| 23.79 | A round passes. The sender's clock runs 10% slow, so it takes the generation for 2.89 s old, and the last acknowledgement still listed it. It resends only what was lacking, but the receiver drops its part first |
| 23.93 | An acknowledgement gives a sample of lateness as long as the outage. So that resend counts as lost only 2.5 s after it left, though later ones have overtaken it |
| 25.14 | The generation has been failing for longer than the lease's term, so the session still accepts nothing |

With that one wait forced down to 300 ms, the seed passes. It also passes at b1aed31c, which has the same two rules, so a later change probably only moved the run into this window. We did not bisect.
A margin on `Partials::kKeptFor` in `Transmitter::lacking` should close the window. It is untried: it changes recovery in other seeds too, and needs a sweep.

## The checks that had been widened

Four checks were widened after they failed. Two are strict again, since later work on the pace and on room removed their causes.

| Check | Had allowed | Now |
|---|---|---|
| `stall` | A batch's time at the reserved rate, after a liar or beside a bad bank | A receipt every 2 s, always. Of 2,900 runs of the attacks and the bad bank, none stalled for 1.25 s |
| `progress` | Over 60 s to recover, with a small spool or inbox | 60 s always, and still no 30 s without a batch. All of 1,300 `tight` runs pass |
| `surplus` | One generation in a run that the wiretap proves short by chance | The same. Two mixers cannot see each other's weights, so in any finite field they sometimes lose a rank between them. No relay can remove that chance |
| `containment` | Two top-ups after a frame that promised them | Two at most, and a mixer sends no more frames of a generation on a link than have reached it. They carry only symbols that the first frame lacked, and every tag and quota is still checked. Without them a late input [thins the cut](top-ups.md) |

The strict `progress` can fail a sound run, as it did seed 2600044. That had 9.9 MB to pass through a spool of 400 kB after the calm, and all but two batches were collected at 60 s.
The simulated reader slept for 21 s of those, and collects after only one read in three. A refused writer waits up to 1.5 s. In a run of nearly the same course, a collection reached
the sender in 0.09 s at the median and 0.76 s at most. So the time was the banks', and the check is left as it is.

The banks now hurry once the calm has lasted 20 s: the reader no longer sleeps, and collects after each read. At d3000af that seed fails at 60 s, and with this change alone it has every batch
after 42 s and every receipt after 51 s. Later fixes have changed its course, so it now passes either way. A run that recovers within 20 s is the same as before.

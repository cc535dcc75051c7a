# A receiver that starts catches up first

## The problem

Five cases of independent testers (models) and the worst known issue had one cause: a start was trusted as a restart.
A snapshot, and the survivor of a takeover, may hold a lease or an outcome that a later disk has replaced. The receiver acted on it at once, so files were handed over twice and a payment with a receipt read as void.

Take a collector that starts while the sender is away. In one history the gateway rebooted. In another, a second collector handed over batch 7, and the disk then went back.
The disk, the collector's folder and the silence are the same, so any rule shows batch 7 in both or in neither. The same holds for an outcome that the sender never heard.
[We had chosen](collector-lease.md#holding-when-the-sender-is-away) to show it, and to guess at restores from the folder's inode. We now choose to wait.

**The invariant:** after a start, a receiver acts on nothing that only its own disk knows, until the sender has confirmed it.
A group's ordinary failover is exempt, since its members let no old disk serve. `files take-over` is the staff's way out.

## Leases

| Rule | Without it, `tests/models/lease.cc` finds a double in |
|---|---|
| The sender stores a new collector's turn before that one hands over | 13 steps |
| That includes an inbox's first collector | 9 |
| After a start, no lease claims or collects until the sender is heard | 15 |
| A turn that the disk lacks is taken from the sender | 13 |
| The last turn's collector is then presumed to have had every batch so far | 16 |
| Any other collector's lease ends, so that it is told | 16 |

With them all it holds in a million states, for two collectors, two starts and three turns. A search with three, three and four did not end in a minute.

| Option | Verdict |
|---|---|
| Tell a copy by its folder's identity | Deleted. A snapshot and a takeover keep it |
| No turn at all without the sender | It stops the only collector in every outage of a peer. The chosen rules stop it only if the gateway also restarts |
| Let a first collector go on, and doubt everything after a start that knows of no turn | A bank's first `receive` would stop after any reboot |
| End every lease at a start | Simpler, but a standby could take the inbox from a sound holder at each restart. The last collector keeps its lease |
| Presume with `restore_turn`, as a copy did | It takes the sender's word for the earlier collectors, so the next restart would forget a run that the staff had allowed. It also sets `lost_through`, which stops a last collector that has yet to collect |
| After a `take-over`, doubt every file for every collector | It would close the last double. But the way out would then be no way out: the staff have just said which collector ran last |

A `take-over` named no collector and never lapsed, so a standby could use it. The refusal now prints the command with the collector's name. One with no name is refused if several collectors wait, and both lapse after 10 minutes unused.

A channel that has left the map has no sender to store turns. Its batches were already `awaited`, but a lease did not say so. Every grant now counts them as another's.
A reader with no lease still gets a batch that it asks for by number, as it does a collected one on a sound disk, and as the staff must to settle it. It asks twice only if it takes its position from `GET /collected` and ignores `awaited_through`, or if its own position was restored too.

## Outcomes

The model assumed that an old disk is an empty one, which was the bug. With a disk that can return, the old rules fail in 14 steps.

The sender now tells the receiver each batch through which it has synced the outcomes, with the hash of the stops there. If that matches, the receiver stores the number as `agreed`.
After a start it shows nothing past that number until it has an agreement over every batch that another disk may have had.

| Option | Verdict |
|---|---|
| Open the gate at the sender's first position | It compares stops only if the sender has receipts for all that the receiver has. It is all that a sender of 0.7.0 gives, so it is used there |
| Withhold only what was on the disk at the start | The model refutes it in 16 steps. A second disk shows "in doubt", the reader steps over the batch, and the first disk returns and gets it a receipt |
| Store nothing, and withhold all after a start | Every outage with a restart would hide payments that both banks have |
| Drop the survivor's last commit in a takeover | A confirmed one looks the same |
| If the stops differ, cut back to `agreed` on the sender's word | A dishonest sender could withhold agreements, and so have batches with receipts deleted. A correction still needs the receiver's own signature of the other outcome |
| Withhold every stop until it is agreed, with no start | It would close the documented limit of a lost disk and a clock that steps back (`receipt first_stop`). But every void batch would give `503` for a round trip, and for a whole outage that begins then. Not built |

A correction could only say "in doubt". It may now say any outcome for a batch that is neither agreed nor collected. A void batch has no bytes, so to store it the receiver drops it and all that follow. The sender asks for that only if it has them all.

Our first build withheld in a fork too, and the simulator's seed 84000023 stalled. A disk that is older than the sender's names can get no agreement, and its fork ends only when the bank collects its batches again.
So a batch that a forked sender knows to be collected is shown. It is `awaited`, so no poll or collector takes it for new.

It also refused a reader that asked just after the sending bank had its receipt, since the agreement was still on its way. Such a request now waits for it, up to 2 s from when the sender was last heard.

## What it costs

- A restart during a peer's outage stops that peer's collector until `files take-over`. So does an inbox's very first claim in an outage.
- After a restart, any collector but the last has the uncollected batches in doubt. So has the last, if it has lost its position.
- In a stoppable channel, what was in flight at a crash waits for the sender. That includes the last 10 s, since [agreements are paced](bugs/agreements-raise-the-bill.md).

Real processes on five cores of a shared machine, with three relays on loopback. The two programs ran in turn, three times each, and these are each run's medians.

| | 0.7.0 | Now |
|---|---|---|
| From a killed gateway's start to its first claim, of five | 153, 156, 154 ms | 153, 156, 156 ms. Claims already waited for a sender that was there |
| The same to its first collection under a lease | 50, 48, 48 ms | 156, 155, 155 ms |
| An inbox's very first claim, once | 14, 19, 14 ms | 29, 29, 29 ms |
| A receipt in a stoppable channel, of 300 payments one after another | 3.1, 2.8, 2.8 ms | 2.8, 3.0, 3.1 ms |

The slowest claim after a start took 0.96 s in both.

## What no design can do

- **A wrong `take-over`.** The disk knows only collector A, B has run since, and the staff vouch for A. That is the first history above, with the staff choosing the answer. Once the sender returns, A's lease ends and both are told.
- **A `take-over` for a new collector, and then a lost disk before the sender returns.** No disk has that turn.
- **Restoring a collector's folder and its gateway together.** No memory of the hand-over is left.

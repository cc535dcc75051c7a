# The history checker

The simulator shares the product's idea of what an answer means. So the checker was written from the documents alone,
before reading the custody or protocol code, and sees only HTTP. [docs/promises.md](../docs/promises.md) has its checks.

## Choices

- **A check for each promise, and no search for a linearisation.** Sequence numbers give the order outright, so each
  check is one pass, and a failure names a request.
- **Clients must not heal what they test.** A bank that resends until it has a receipt hides a lost batch. These resend
  only after a `404`, which is judged. They give up half of the refused batches for good, which must then never arrive.
  The collector lags by up to 4 s, so that a lost disk holds uncollected batches.
- **The driver trusts the status page about when a lost disk is made good**, as an operator would, and then destroys
  the other bank's. Waiting until all was collected would never have tested the fetching back. This found the worst bug.
- **One clock.** Across machines all clients run on one host, over TLS.

## What it found in the product

Each is fixed, and has a test in `tests/custody` or `tests/api`.

| Seen | Cause | Fix |
|---|---|---|
| Batches with receipts were lost for good in 2 of 30 runs, and 2 more forked for a while | `batches_to_fetch` belonged to the channel, so it read 0 whenever the receiver restarted during a fetch. The driver then destroyed the only copy. The count also fell before its records were synced | The sender keeps the set, and the count falls only after a sync |
| A batch that was only ever answered `503` arrived, ahead of later ones | The request had numbered it and was waiting for the receipt when a clone displaced the gateway. A fork took the same path | That request gets `202`. Only a failed disk is still in doubt, and the guide says so |
| A list said `stored_through` 138 after batch 143 had been read | Only an empty page waited for the catching up | The field is absent until then. Refusing the page would deadlock a bank that must list to drain a full inbox |
| `202` for a batch that had had its receipt | A killed or restored sender lacks the last signed head, and answered from its disk | `503` until it has caught up. Two custody tests had expected the `202` |

## Where the checker was wrong

| It demanded | Why that was wrong | It now demands |
|---|---|---|
| A list with no hole | A refill brings expired batches as names alone, behind older ones that the restored disk still holds. The API lists only what can be read | Every number left out was collected |
| Silence from a displaced process until the fault's end | The recorded fault took in the restart, so the new process was blamed | The fault ends when both are dead, which also shortens every excuse |
| No `409 forked` or `400` at all | A process that has not heard of its clone cannot know a batch that was read from that clone | Those answers only while both run, and only for a batch stored since then |

## Groups, and the second version of receipts

- **A group is judged as one bank with a sound disk.** A fault names a member, so none of the excuses for a lost disk applies, and the old checks
  needed no case for groups. Only `numbers_stand` and `receipts_resume` are new.
- **A failover is timed to the receipt for a batch that was sent after the fault.** The longest gap between receipts would pass a group that
  handed out one old receipt and stalled again. The driver sends that batch through a sound member, since the other clients may all be waiting on the failed one.
- **Signatures are checked with Debian's `python3-cryptography`,** from the words of `docs/contributors/storage.md`. They matched at the first try.
- **A wrong request is recorded as such,** and counts as refused whatever its answer. A refused collection no longer excuses a missing batch.

The planted bugs needed episodes of their own:

| Bug | Why random faults miss it | Episode | Caught by |
|---|---|---|---|
| Confirming before the second copy | An owner asks its second holder before it takes a request, so one that is cut off takes none | `mid-upload` holds back an upload's last byte until the owner is cut off | `never_lost`, in 3 of 3 runs |
| Taking an old term | The true holders win the race, and the peer makes good whatever it had been sent. A first episode, which only restarted them, caught it in 0 of 2 | `old-term` cuts the peer off, has batches accepted, restarts both true holders with etcd down, and kills one again. When it was paused instead, the bug once struck twice and brought the batches back | `never_lost`, in 8 of 8 |

It found these in 0.3.0, and each is fixed:

| Seen | Cause |
|---|---|
| A batch that was only ever answered `503 no_owner` arrived, in 5 of 19 runs of groups | The owner was lost after it had the body. That is now `504 in_doubt` |
| A failover took 2.6 s, after a cut of 0.6 s | A forwarded request waited for its timeout, though the next pulse proved that it was lost |
| The sender's list said `pending` after a receipt, and gave numbers that then changed, in every run | It answered before the chains had been compared |
| `collected_through` was 113 after a collection through 195, in 1 of 30 runs | A collection ahead of a refill was stored and not shown |
| A displaced gateway aborted with a corrupt heap, in 3 of 38 runs | A probe's timer owned a plan, and outlived the plans' table. About 60 displacements with few probes showed nothing, and the full faults under ASan then did |

`numbers_stand` at first wanted the number in every `202`. A gateway that is displaced during the request can no longer know it, and 0.2.0 never gave one. It is excused there alone.

## Changes under load

Maps, members and a gateway's kind change while the faults go on.

- **A planned change excuses nothing.** It is in the record, but a failover beside it is still timed, and a `422` still needs its cause.
- **A pause is timed from every moment of the change,** and not from its start alone, since a change moves a shard several times. That takes a writer
  of small batches at each member. Those writers at first read each batch back from any member, so one silent machine held up all three.
- **What a failure costs others has a run of its own.** Under the full load a resent batch hides among the new ones, and two banks have one busy shard each.
  On a hub with three peers and small batches alone, a refill cost the links 0.02 of one batch, and other members' sessions had a p99 of 0.13 s during the faults.
- **A crash ends the run at once.** The driver used to wait for ever for a batch that it sent through the dead member.

| Seen | Cause |
|---|---|
| `422` for 250 ms, in 5 of 9 rotations of a bank's key | The map that retired the key closed all of the bank's links at once |
| A session stalled until its gateway restarted, in 3 of 8 runs of groups | A key was retired in the middle of a handshake, whose last message was then repeated for ever |
| A removed member stayed listed for as long as it ran | The list kept any member that was heard, so the page's "stop it once it is no longer listed" never came |
| A shard was not served while etcd was down, with no member failed | etcd died 100 ms into a move that evened the load |
| A failover took 3.8 s during `group remove` | Most likely the member lost its vote before its replacement had a copy |

Each is fixed. The judge also called a batch stale that was "pending" while its session was out of the map, which the promises had always excluded.
And it forbade `404 unknown_peer` from a wiped gateway whose session had left the map before the refill. With neither a record nor a map to say that the session ever was,
it can give no other answer, so the promises now exclude that case alone.

## Runs

All on one shared 32-core machine, after the fixes, with no violation.

| Run | Requests | Batches | Faults |
|---|---|---|---|
| `examples/ocean`, seeds 9 to 32, 60 s each | 434,522 | 48,897 | Gateways: 267 kills, 185 pauses, 121 cuts, 126 wipes, 126 rollbacks, 132 clones. Relays: 1,315 |
| The same, seeds 41 to 64, 40 s each | 304,581 | 34,411 | 198, 124, 88, 85, 86, 87. Relays: 895 |
| Two banks and two relays, seeds 101 to 112, 60 s each | 235,134 | 29,876 | 133, 94, 62, 65, 66, 67. Relays: 530 |
| `e815fdb`, with admission control, credit and top-ups: seeds 9001 to 9014, 9053 and 9054, 60 s each. Seven on `examples/small`, and seven confined to one core | 454,086 | 61,442 | 218, 108, 74, 103, 99, 54. Relays: 808 |
| `2033fa9`, which also deals `top-up`: seeds 9201 to 9208, 60 s each. Three on `examples/small`, and three on one core | 214,545 | 27,917 | 112, 55, 38, 55, 54, 26. Relays: 403 |
| `check.py clients` for 125 s: the deployed roles of `examples/ocean` in five network namespaces, over TLS | 34,192 | 6,077 | 12 silent partitions of up to 12 s, 15 gateway kills (10 behind a partition), 8 kills of a third of the relays |

`lab run small-hostile --hosts` on three loopback addresses, then `lab merge`: 1,087 of 1,087 batches acknowledged, no
violation, and no honest relay named.

Three of the simulator's planted bugs were built into the real program:

| Bug | Caught in | By |
|---|---|---|
| `skip_fence` | 2 of 2 runs | `never_stale`, `lawful_answers` |
| `acknowledge_before_sync` | 3 of 3 | `lawful_answers`, and twice `never_stale`. No lost write is needed for those, so this says nothing of syncs |
| `release_out_of_order` | 0 of 2 at first, then 3 of 3 | `after_order` |

That last bug renumbers a restored sender's pending batches backwards, so it needs a disk with two that never arrived. The
faults could hardly make one. A backup was taken at a kill, and the gateway then started again on that same disk and
delivered all that was pending. Where a wipe came between, the clients resent within moments, long before the rollback.
And `submission_order` rightly excuses a `202` from a lost disk, so only a chain of `After` can show the fault.

The fault `strand` now arranges it. With the receiver down, a client submits a chain of three and then leaves it alone.
The sender's disk is put aside, the sender delivers another batch from an empty one, and the first disk comes back. Every
run has it at least once. The sound program passed seeds 1 to 13 with it, 40 s each.

## Under bulk load

The small clients' batches stop at 3 MB, and their runs missed a crash that needs a fast link. A script, which is not kept,
added twelve writers to each session, with batches of up to 79 MB and about 300 MB uncollected. Their requests went into
the same record, before the same judge. Some runs dealt more `top-up`, or no loss of a disk but clones.

| Build | Runs of 60 s | Requests | Batches | Bulk bytes | Gateways' faults, as above | Violations | Runs with a crash |
|---|---|---|---|---|---|---|---|
| `e815fdb` | 15 | 248,114 | 18,795 | 45 GB | 169, 79, 62, 64, 66, 40 | 0 | 7, none of them among the three on one core |
| `8958db0`, the fix | 7 | 123,347 | 12,319 | 27 GB | 73, 42, 28, 14, 14, 30 | 0 | 0 |
| `2033fa9` | 4 | 57,904 | 5,231 | 12 GB | 38, 21, 16, 10, 11, 11 | 0 | 0 |

Each crash was a corrupt heap, just after the gateway was displaced. It then destroys its links, and their threads went
with them. But the lab keeps a closed stream until its bytes in flight have arrived, and one that had been fast posted to
its thread's freed loop. Streams now share the threads. Two bulk runs under ASan did not show it, so the cause was
found by reading. A test in `tests/io` shows the use after free without the fix.

One batch of 4.4 GB arrived exact across a kill of both gateways. No test sends one over 4 GiB.

`--loaded` now does that script's job, with smaller batches. The store had just begun to write and read long chunks with no copy.
Gateways are down for much of a run, so the mean is about 200 Mbit/s, and the best second has 1,100 to 2,000. No run had a violation or a crash.

| Build | Seeds | Run | Requests | Batches | Bytes |
|---|---|---|---|---|---|
| `a89bedd` | 71001, 71002, 71004 to 71006 | Loaded, 60 s | 54,933 | 2,823 | 8.4 GB |
| `a89bedd` | 71011, 71012 | Loaded, 155 s, with no fault at a gateway but two pairs of kills, 68 s apart | 89,825 | 15,631 | 18.1 GB |
| `882552e` with ASan and UBSan | 71021, 71022 | Loaded, 60 s | 20,861 | 1,142 | 3.5 GB |
| `12575dc` | 71031 to 71033 | Loaded, 60 s | 25,043 | 1,926 | 5.0 GB |
| `a89bedd`, `12575dc` | 71003, 71034 | Not loaded, 60 s | 29,840 | 2,645 | 0.2 GB |

The two long runs came from a script that is not kept. They let a gateway live long enough to reuse segments and punch holes before
it was killed. These are kills and not power losses, and no planted bug was run under load.

The judge allows 120 s at the end with no bad relay left. So it cannot see a session that is held down while an attacker
stays. [protocol-review.md](protocol-review.md#a-relay-that-feigns-slowness) has one such fault.

## The cause of a 422

The judge once took every `422` as lawful. `rightly_infeasible` now looks for its cause among the recorded faults, with the 2 s of
grace that `lab run` gives. Two relays have faults nearly all the time, so counting them is not enough, and it tries the cuts.

| Faults of a gateway that excuse a `422` | Share of accepted uploads at which one would be caught |
|---|---|
| Any, at either end | 4% to 15% in seven runs |
| Only a cut of the sender, which was chosen | 66% to 90% in eight |

A build that also refuses while the peer is down passed the old judge with seed 7190, and has 7 violations under this one.

These runs of 60 s are of `51ba87f`, up to four at a time on eight cores. Seeds 7100 to 7107 were recorded first and judged again.

| Seeds | Requests | Batches | Gateways' faults, as above | `422` | Violations |
|---|---|---|---|---|---|
| 7100 to 7103, 7108 to 7113, 7120 to 7125 | 340,743 | 37,856 | 246, 121, 84, 133, 131, 67. Relays: 878 | 263 | None |
| 7104 to 7107, 7114 to 7119, loaded | 185,672 | 14,206 | 122, 61, 43, 58, 58, 30. Relays: 554 | 144 | `rightly_infeasible`: 1 with seed 7114, and 3 with 7115 |

All four were one fault of the product, which `832432a` fixed. A displaced endpoint ends its sessions at once, and calls a session that it
lacks infeasible. The gateway dropped the endpoint a turn of the loop later. An upload that was answered in between got `422` with an empty
cut. It took no number, but the bank was told to wait for relays when it should use the other process. It now gets `503 displaced`.

Two more faults were fixed, with no change to the judge. A dead relay was reopened when its accusers found another one dead (`d1f5f9b`).
And after the receiver was cut off, TCP's backoff kept some of its links silent, so the sender answered `422` (`6e0b0de`).

These are all the runs of `6e0b0de`, four at a time on eight cores that also ran builds and tests. None had a violation or a crash.

| Seeds | Runs | Requests | Batches | Gateways' faults, as above | `422` |
|---|---|---|---|---|---|
| 1, for 40 s, as `history_lab` runs it | 5 | 70,129 | 7,329 | 60, 25, 15, 26, 26, 10. Relays: 195 | 76 |
| 7114 and 7115, 60 s | 2 | 45,177 | 5,499 | 30, 14, 9, 16, 15, 8. Relays: 108 | 14 |
| The same, loaded | 2 | 34,274 | 3,186 | 27, 13, 9, 12, 13, 6. Relays: 110 | 22 |
| 7200 to 7253 that are 0 or 1 modulo 4, 60 s | 28 | 588,198 | 66,351 | 431, 197, 144, 235, 231, 112. Relays: 1,553 | 312 |
| The rest of those, loaded | 26 | 417,234 | 35,454 | 346, 152, 121, 162, 160, 81. Relays: 1,417 | 234 |

### What those runs missed

They fault two relays at a time, and briefly. Random trials on virtual time, by a program that is not kept, compared `6e0b0de` with
the same code less the last two fixes. `341d879` fixed the first two faults below, and their tests in `tests/protocol/wrong_refusal_test.cc` are enabled and pass.

| Fault at `6e0b0de` | Trials | With the fixes | Without |
|---|---|---|---|
| An honest relay stays closed, and a feasible session stays `infeasible` | On `examples/ocean`, two of a bank's uplinks and two or three of their neighbours fail. One uplink returns, and 75 s pass | 80 of 400, and 15 stay `degraded` | 6, and none |
| `infeasible` while a returning bank's links come back | The receiver is cut off for 0.3 to 3.3 s, and each direction of each link backs off by itself | 2 of 300 | 8 |
| A broken cut is not called `infeasible` within 7 s | The receiver is away for 0.3 to 5.3 s. All but one of its uplinks fail within a second of its return | 67 of 300, and at worst 61 s | 67, and 26 s |

The first was made worse by `d1f5f9b`. Its `keep_closed` counted a dead neighbour as an accuser unless that one was implicated, and the closed
relay's word was too discredited to implicate it. Real processes showed it in three of four tries, with `422` 24 s after the uplink had returned.
That commit also caused the 61 s. The second remained because a return was timed from the first unanswered poll, which an idle session may never send.

### After the rework

These are all the runs of `341d879`, for 60 s, three at a time on eight cores that also ran builds and trials. None had a violation or a crash.

| Seeds | Runs | Requests | Batches | Gateways' faults, as above | `422` |
|---|---|---|---|---|---|
| 7300 to 7328, even | 15 | 277,523 | 29,718 | 230, 105, 73, 120, 121, 63. Relays: 850 | 243 |
| 7301 to 7329, odd, loaded | 15 | 157,537 | 10,578 | 180, 84, 62, 70, 74, 39. Relays: 779 | 53 |

On real processes, the uplink that returns among dead cables was back in use in four of four tries. The trials on virtual time were run again on
new seeds, with new shapes, against the protocol code of `51ba87f`. In those with three sessions, on `examples/small`, one is infeasible throughout.

| Trials | Outcome | `51ba87f` | `341d879` |
|---|---|---|---|
| 200 of the first fault above | Stays `infeasible` | 4 | 0 |
| 300 of the second | Is ever `infeasible` | 5 | 0 |
| 100 of the third | Not told within 7 s | 21, and at worst 16 s | The same |
| 333 on `examples/ocean`, with up to seven relays killed, paused, dropping or corrupting | Stays `infeasible` wrongly | 2 | 0 |
| The same | An honest relay is named | 4 | 0 |
| 172 with three sessions, and up to seven such relays | Another session is wrongly `infeasible`, or an honest relay is named | 0 | 0 |
| 131 with three sessions, and up to 14 of the 40 relays killed or paused | A second broken cut is not told within 20 s | 17 | 0 |
| The same | An honest relay is named | 4, for 4 s at most | 8, and three of them for over 10 s |

The last row is the one that got worse. With ten or more relays out, an honest one with three or four dead neighbours can stay named for as long as a
session is infeasible: two were still named after 120 s. The probes' budget is then spent, so some dead neighbours are never tried by enough
links to lose their say. With no limit on probes the names did not appear, at about eight times the frames. `51ba87f` did the same with one further seed.
The budget also keeps the wider tests cheap: frames rose by 13% at most, as a mean over each kind of trial.

### The runs of `3af1b9c`

These are all of them, for 60 s, three at a time on eight cores of a busy machine. Each row has six odd and six even seeds. None had a violation or a crash.

| Seeds | Runs | Requests | Batches | Gateways' faults, as above | `422` |
|---|---|---|---|---|---|
| 7400, 7401, 7404, 7405 and so on to 7421 | 12 | 221,784 | 22,877 | 186, 82, 62, 96, 96, 48. Relays: 668 | 168 |
| 7402, 7403, 7406, 7407 and so on to 7423, loaded | 12 | 143,535 | 10,188 | 146, 79, 51, 64, 64, 35. Relays: 640 | 206 |

A review of that commit found four things that these runs do not show. Each was reproduced in a unit test or on virtual time. The next section has their fixes.

| Where | Fault at `3af1b9c` | Reproduction |
|---|---|---|
| Link queues | A session is still charged for shed frames after its queue has emptied, while another keeps the link full | After 20 MB were shed in a 2 s stall, its next frame waited 10 s and was shed. Before `82d5981` it left at once |
| The survey | Retests spend the budget between rounds, so the second end of each round uses its turn and gets no probe | With 12 of `examples/small`'s relays killed, 1,416 of 1,430 second turns had none. In each of ten trials, 1 to 16 of about 40 ends had none in 30 s |
| A mixer | If a link's write-off ends between two readings of the clock, the generation waits with no deadline | With a clock that gains 1 µs at each reading, nothing was mixed in 10 s |
| `thin_surplus` | It counts symbols ahead of their plan that the next node refuses | Of 150 such frames the tap counted all, and the receiver used 100 |

### The runs of `7e2aa2e`

These are all of them, made in the same way. Each row has four odd and four even seeds. None had a violation or a crash.

| Seeds | Runs | Requests | Batches | Gateways' faults, as above | `422` |
|---|---|---|---|---|---|
| 7500, 7501, 7504, 7505 and so on to 7513 | 8 | 150,011 | 15,726 | 124, 56, 42, 62, 63, 30. Relays: 442 | 44 |
| 7502, 7503, 7506, 7507 and so on to 7515, loaded | 8 | 102,692 | 7,547 | 102, 53, 35, 44, 44, 25. Relays: 439 | 167 |

The four reproductions were run again, and none shows its fault. Variants of two still did, and the next section has their fixes.

| Fix | At `7e2aa2e` | What was left |
|---|---|---|
| Link queues, `ecd0237` | The next frame leaves at once | The debt went only if shedding emptied the session's queue. One that kept sending through the stall got no turn for 16.7 s, and lost 70 more frames. It was the same before `82d5981` |
| The survey, `8ac919d` | In ten trials every end had a probe within 30 s | The budget still seldom pays for a round's second end, which goes first in the next |
| A mixer, `d1f8a9b` | The generation is mixed, wherever the write-off ends | Nothing found |
| `thin_surplus`, `7e2aa2e` | Of 150 early frames the tap counts the 100 that the receiver uses | The tap took a plan as known once it had gone to any neighbour. Frames of it to another used up that one's limit unseen. Behind 100 of those, the tap counted 10 early frames of a second plan, and the receiver used none |

### The runs of `da6d82b`

These are all of them, for 60 s, two at a time on six cores of a busy machine. Each row has four odd and four even seeds.

| Seeds | Runs | Requests | Batches | Gateways' faults, as above | `422` | Violations |
|---|---|---|---|---|---|---|
| 7600, 7601, 7604, 7605 and so on to 7613 | 8 | 162,448 | 17,517 | 120, 53, 40, 68, 68, 33. Relays: 456 | 42 | None |
| 7602, 7603, 7606, 7607 and so on to 7615, loaded | 8 | 86,821 | 5,318 | 93, 45, 33, 37, 39, 19. Relays: 410 | 10 | `rightly_infeasible`: 1 with seed 7610 |

That violation has since been [fixed](blame.md#wrong-answers-about-feasibility). The sender was cut off for 1.5 s, and called the session `infeasible` 0.55 s after the cut ended.
It was then paused for 1.5 s. It answered `422` 50 ms after it resumed, and was `protected` 70 ms later. The cut had ended 2.19 s before the
request, and the judge allows 2 s, which run on while the sender is paused.

Both variants above are fixed. With `ee5e5f5`, the session that kept sending has a new frame written after 272 ms and loses no more. With `da6d82b`, the tap counts none of the 10.

`thin_surplus` is still a little less strict than before `87a2e62`, when no frame ahead of a plan that the tap had not seen was counted. The tap can count one that the next node refuses in three cases.
No whole run was shown to hide a thin generation in any of them.

| Case | Evidence |
|---|---|
| Injected frames, such as those of `flood`, use up the neighbour's limits, and the tap skips them | Behind 100, the tap counted 10 of 10 early frames |
| The neighbour has lost or refused a plan that went to it, so that plan's frames use up its limits unseen | The same |
| The tap applies the limits as frames leave, and the next node as they arrive | From reading the code |

## The upgrade

The clients ran on a lab of `4b0477f`, until its stores held collected, uncollected and pending batches, with one of
70 MB among each of the last two. Every node was then stopped or killed, and the new build's roles were started on the
same folders while the clients went on. `store check` printed the same under both builds, and every pending batch got its
receipt. Two runs each to `e815fdb` and `2033fa9` had no violation in 36,396 requests and 6,077 batches.

## Separate machines

`check.py clients --seed 7 --seconds 105` on `examples/ocean`, over four machines: eight power losses at the gateways' machines, two of
them behind a partition and one pair at once, one at the relays' machine, and four partitions of 4 to 6 s. There was no violation in 25,688
requests and 4,157 batches. It is one run, with no planted bug to show that it would catch a missing sync.

The store's write path was then rewritten, so this was done again at `2033fa9`, once, with `--seed 23107 --seconds 115`. There were
eleven power losses at the gateways' machines, one behind a partition and two pairs within half a second. The relays' machine had one, and
there were three partitions of 4 to 5 s, one of them one-way. Each gateway both sends and receives. A sync there takes under a
millisecond, so for the last six losses the disks were capped at 100 operations a second, to leave more unsynced.

Two faulty builds ran at the same time under the same faults, with their gateways on machines of their own.

| Build | Requests | Batches | Violations |
|---|---|---|---|
| Sound | 17,151 | 2,165 | None |
| `acknowledge_before_sync` | 45,199 | 1,727 | 19,464 `lawful_answers`, 22 `delivered_in_the_end`, 4 `never_stale`, 2 `refusals_have_no_effect` |
| The store's `fdatasync` left out | 109,602 | 396 | 141 `delivered_in_the_end` |

The first violations of `acknowledge_before_sync` again seem to need no lost write: a read found its file too short, and the
gateway declared its disk failed. The build with no sync shows that these power losses do drop writes, since neither gateway could open its journal again.
That is a coarse control. The simulated power loss also keeps direct writes, so the run says nothing of a sync missing after one.

The two `refusals_have_no_effect` were batches answered `507`, which that promise excludes. The judge then counted any answer from 400 up as a
refusal. That also left such a request out of the checks of order. It now takes a `507` as in doubt, and still fails the run by `lawful_answers`, since no disk is broken.

Groups had their run for 0.3.0, laid out by `deploy.py`, beside lone gateways under the same faults: machines of 2 cores, 2 to 3 ms apart, for 4 minutes.
Each member's machine lost power alone, two of them also behind a partition. Two lost it together once, and all three four times. The relays' machine lost it once, two
partitions were one-way, and the disks were capped at 400 operations a second for two of the losses.

| Mesh | Requests | Batches | Violations |
|---|---|---|---|
| Groups of three | 47,040 | 6,101 | None |
| Lone gateways | 39,316 | 5,906 | None. All 43 answers of `422` came while the relays were down |
| Groups with their syncs disabled, all three losing power once | 11,123 | | 66 `never_lost`, and a fork |

Where one member's machine only lost power, new receipts paused for 1.8 s at most. The two losses behind a partition could not be timed, since the writers then
waited on the silent machine. After all three, receipts came back in 6.5 to 10.4 s, of which 2 to 5 were without power.
A second run of 105 s at `010c221` had no violation in 5,860 and 5,146 batches, and no pause of over 1 s when one member's machine lost power.

Commit 3244022 changed only when holes are punched. Seeds 9301 to 9308 passed on it, 75 s each, with 195,831 requests and 1,014 faults. They restart
gateways too often to punch any, so a run of 125 s without faults covered that. A crash after punching was not run.

# A bank of several machines

The problem: a bank was one process on one disk, so its machine was both its limit and its single point of failure. The agreement (rules 1 to 9 in
docs/contributors/replication.md) was model-checked before this work. What was left to choose was what to copy, and what a unit of ownership is.

## What is copied

| Option | For | Against |
|---|---|---|
| Custody's records and chunks, replayed by a second custody | Fewest bytes. A standby has its index warm | Every kind of record needs a second reader, and an old member must understand a new owner's records. Migration, refill and resuming each need a rule for the standby |
| Every call to `store::Disk`, made again on another disk | The store is unchanged, and its crash tests cover the copy too, since a copy is a crash image. Seven kinds of operation, for ever | Compaction is shipped too. A new owner must open the store. All that is stored must go through `Disk` |
| A block device or a shared file system | No code | Root, and its own fencing, which an old disk defeats |

The second was built. Its one difficulty was that a call to the disk blocks, and the simulator cannot block. So the recorder never waits. Instead the
store's `Runtime` holds back the end of any job that synced. The recorder wakes the loop as each sync begins, so the second holder's runs beside the owner's.
The position costs one more. The position is needed only to tell two restarted copies apart, one of which may be an old disk.

A copy that is made while the store is being written needs no lock and no snapshot. Each part is read at some position and shipped at that position,
and every later operation is made again on top of it. The first idea, to send all parts and then replay, needs a log as long as the copy takes.

Not built: comparing hashes, so that a restarted member keeps what it has. A restart therefore costs one full copy over the bank's own network. That is in
the background, unless both holders have restarted.

## What is owned

One store for each peer would be 99 journals, and would make the set of records depend on the map. One store for the bank shares nothing. A fixed 24 shards
divide among 3, 4, 6, 8 or 12 members, and all exist from the day that the group is made, so there is never a question of who may make a first record.

## Where the code is narrower than the first model

- Only a holder claims, from its own copy. A shard moves to a third member in two terms: as second holder, then as owner. No copy is ever fetched.
- The vote and the fence are one message.
- An owner keeps its store open through a term that changes only the second holder, so its peers see no new handshake.
- Heartbeats carry records, and any member takes a later one. That is no more than etcd may tell it.
- A group starts as a roster of one, and grows by rule 10, so making a group and joining one are the same path. The code for that was written before its model.

## What the model of the roster found

The simulator had passed 1,200 seeds with joins and removals. `tests/models/roster.cc` then found, in seconds, two ways for a term to pass over one that had
served. Both need an old disk in the middle of a removal, which the simulator's operator never does.

| Rule tried | Result |
|---|---|
| Catch up from the latest roster that is heard of | Fails in 12 steps. That roster may never have served, and leaves out the one member who knows of a later term |
| And from the roster of the record before it | Fails in 16. A second unserved record hides the first |
| And from the last roster that is known to have served, which each record now carries | Holds |

Telling only the new roster's majority fails in 15 steps with four members, and changing two members at once in 13.

## Two claimants

Under the sanitizers on a busy machine, a new group took 28 s to settle, and one shard reached term 22. etcd took 150 ms and more for each call, so a claim outlasted
the owner's precedence of 1.5 s. Both holders then claimed, and each new number undid the other's claim. The back-off of 20 to 170 ms was far shorter than a claim.
A longer back-off would delay every failover, and would not stop a holder that has only voted. So heartbeats say that a claim has its number, and others
let it end. `SlowGroup.LetsOneOfTwoClaimantsFinish` fails without that.

## What the simulator showed

It runs the real members over a small store with no peer, so that nothing can make a loss good. The first 1,200 seeds passed, which proved little until the
planted bugs were caught: confirming on one disk within 38 seeds, taking over on an old term's copy within 44, skipping the owner's check at seed 117,
and trusting a restarted disk at seed 96. That last was luck, which a small change of timing undid. The newest backup was always up to date, and now lacks 100 ms of work: each bug is caught within 170 seeds.

One planted bug was a wrong guess. A member that lowers its promise loses nothing, but never settles, since the stamp and the gossiped record each still
stop the old owner. It was replaced by the second above.

## What it costs

The first build took four to five times a lone gateway's processor time, and added 170 to 1,000 ms of p99. The aim was 10 ms. A profile showed no hot spot, but these:

| Found | Now |
|---|---|
| Five syncs in series for each commit, since a sync was shipped once it had ended | Three. It is shipped as it begins. The third is the position's |
| The follower made every sync too, for a copy that counts for nothing after a restart | It makes none, and is sent a shipment twice a second unless there is bulk |
| Copies wrote segments through the page cache, 13% of all samples | They write them directly, as the owner does: 6% |
| Each byte was copied twice more on its way to TLS, and each record took an allocation and two reads | Shipments refer to the log's buffers, and records share one |
| A check or a heartbeat waited behind up to 8 MiB for each shard | Channels share the connection evenly |
| An upload waited a round trip for rule 2 before it began | Only its answer waits. Not when the second holder is silent, where that would turn a plain `503` into `504 in_doubt` |

The first five together, on `small` at 300 Mbit/s with all four banks on one 8-core machine and its one disk, one run each. They were not measured apart.

| | p50, ms | p99, ms | Gateways' CPU-s |
|---|---|---|---|
| Lone | 70 | 214 | 9.9 |
| Three members, before | 136 | 552 | 40.2 |
| After | 100 | 346 | 30.5 |

What is left is mostly the price of the design. Each byte is written three times and crosses TLS 2.7 times, each message wakes four threads, and an idle member
takes 2 to 3% of a core on these virtual machines, where a wake-up costs some 100 µs. `docs/figures.md` of 71352cd has the cost on separate machines. The 10 ms is missed there,
by a little for batches of up to 100 kB (13 and 15 ms; the first build added 33 on the same machines) and by far for 1 MB (150 ms). A receipt needs a commit at each bank and mostly a forwarded request. That is four round trips between
members at 2 to 3 ms each, two more syncs, and three more transfers of the batch. Its p99 is also that of the slowest of six machines, not of two. The tail at 1 MB was not traced.

Not taken: syncing the position beside the journal. It would save one sync of three, but an old disk that was copied between the two could then pass for the longer one.

### In the close

`close` with three members, 40 banks on one machine of 32 cores that had other work, stores in memory, 12 s, one run each. At 3 Gbit/s the machine is overloaded within 2 s, members take each other for dead, and the profile shows only planning: 0.5 Gbit/s, with a p99 of 21 s.
So it was profiled at 1 Gbit/s, where both pass with a p99 of 0.5 s. Gateways took 9.8 cores, and lone ones 2.3. The sampled difference has no one cause:

| | Cores more |
|---|---|
| The kernel's switches and wake-ups | 1.1 |
| The rest of the kernel, of which fresh pages are 0.4 | 1.7 |
| TLS between members | 0.9 |
| Allocating and copying | 0.65 |
| `src/group` itself | 0.35 |
| One `std::ranges::copy` of TLS records, which GCC 12 does not turn into `memmove` | 0.33 |

That copy was mended, and the journal's two syncs are now shipped as one. Together they gave 11.1 cores before and 10.5 after, in turn, with lone gateways at 2.8. They were not measured apart.
That is 3.8 times a lone gateway, and the aim of 2.5 is missed. Not tried: clients that go to the owner, which would save a third of the TLS, and a lone store's one sync for each commit, which a member of 0.3.3 could not read.

## Why a failover took over 2 s

Under the hostile close the longest waits were 0.9 s after a kill, 1.8 after a cut, 3.7 after a pause and 10.3 after a wipe. Logs and reading gave these causes. Their shares were not measured apart.

| Cause | Now |
|---|---|
| A new owner rewrote each shard's journal on its loop, with three syncs each. On a busy disk the others could take it for dead in turn | Rule 8 syncs all of the copy off the loop, and the store resumes the journal |
| A silent member got 700 ms | 400, rising to 800 while its heartbeats come late. A fixed 400 would depose members that are only busy |
| All whole copies for a member that returned began at once, ahead of live writes | Two at a time, and each shard has its own channel |
| The new owner waited 100 ms to wake its peer, which then asked about the old epoch before it shook hands | Neither: 100 ms and a round trip less |
| Half a second of silence cost a member a whole new copy of every shard | The log is kept for it. Only what it owned is copied again |
| A handover under bulk could cost a whole copy before the shard served: the old owner shipped its tail for only 300 ms, the claim did not wait for the last vote, and it preferred a prompt member to one with a copy | It ships for as long as that moves, the claim waits 150 ms, and a copy counts first |
| A removed member lost its vote before its successor had a copy, so a failover then made a whole copy first | It stays until then |

The 3.09 s that is left in `docs/figures.md` of 71352cd came while the member that had been cut off was being copied afresh onto the one disk of all 120, and every other bank was slow too. It was measured before
the quicker wake, the kept log and the mended handover.
**With those, three runs on one disk of another machine were far worse,** at 14 to 27 s, and broke promise 4. No run of that build in memory was made, so a regression is not ruled out. That is the next thing to run.
With an etcd that takes 400 ms a call, the second holder also took over from an owner that was only changing terms, again and again. It now leaves an open store to its owner.

A planned move used to give up a working term and then need etcd, so etcd's death in those 50 ms stopped the shard until it returned. The model already lets etcd be emptied before any claim,
and lets every swap succeed, so a planned claim now goes on without it. A claim after an owner's failure still needs it, since that is where rivals meet.

## From a lone gateway, with no stop

| Option | Why not |
|---|---|
| Keep the lone store whole as one shard, and move peers out later | A move between two shards is a new agreement to model |
| Hard links to its segments | A segment holds all peers' batches, so each would be shipped 24 times, and one shard's hole would destroy another's bytes |
| Copy in the background, then restart as a member | Connections are refused for a second, and the other members cannot yet stand in |
| Copy in passes, and change over inside the process | Built |

A pass reads the journal as a restart would, while the store holds its space, and adds what is new to each shard's books. The router, which already repeats a request for a new owner, repeats those under way.
No rule changed but that the founder skips rule 5 in the process that founded. That is the models' first state, in which nobody has restarted. The last pass and the opening of the shards both read the
index of names, so the wait grows with a store's names and not with its bytes. It was not measured on a large store.

The test then got a `504` in 1 of 5 runs, most likely when the first move to even the load cut off an upload of 17 MB. Such a move now waits for one, and 12 runs with such uploads throughout passed.

## What 3,000 more seeds found

Neither lost a confirmed entry, and both stopped a group. A write that failed tore the only mark of a copy's position, so there are now two. And with etcd rolled back,
a member that had missed one change to the list of members made another under the same version, and undid the first. The list now merges member by member.

**A clock that is read twice.** In 2 of about 115 runs of the history checker, a member crashed 700 ms after another was cut off. It had found that member alive, and then
dead, within one review, and followed a null pointer. Virtual time stands still within a turn, so the simulator cannot show this. Silence is now judged as of the review's start.
A virtual clock can now creep with each reading: `RealClock.NoMemberIsBothAliveAndDeadInOneReview` crashes without the fix, and half of the group simulator's seeds creep. 100 seeds of the mesh simulator with a creeping clock found nothing of the kind.

## Failover on an earlier build

The longest waits in seconds, by `bench/gateway/failover.py`.

| Build | Stores | Kill | Pause | Cut | Wipe | Verdict |
|---|---|---|---|---|---|---|
| a91024c | In memory, seed 1 | 0.92 | 1.29 | 1.21 | 0.97 | Not kept |
| a91024c | In memory, seed 2 | 1.38 | 1.96 | 1.65 | 1.12 | Not kept |
| a91024c | All on one disk, seed 1 | 0.99 | 1.31 | 1.77 | 3.09 | Not kept |

# One collector at a time

## The problem

Two `receive --follow`, as in a rolling update, handed over 5 payments 10 times, and nothing warned. The manual said to give each inbox one collector, and the gateway could not hold a bank to that.
The manual's reader, which imported and then collected, also doubled 2,500 of 30,000 messages in 28 kills.

A lock with a timeout is not enough. A collector that is paused with files in its hand gives them to the bank when it wakes, whoever has the lock by then.
Fencing `collected` is not enough either, since the double payment comes before the collection. So the next collector must be told how far the first *may* have come, and the first must be unable to go further.

## How the gateway learns how far

| Option | Verdict |
|---|---|
| Everything stored at the takeover is in doubt | A collector that dies at night leaves the night's batches to the staff. Kept for a holder that promises no claims |
| Fence reads, and note the last that was served | It needs no extra request. But a paused collector's long poll is served the next batch, so nearly every pause would end in a doubt. Not built |
| A claim in memory, and a presumption after each start | Built first. It takes 0.14 ms. But only other names can be told the presumption, or every reboot would end in a doubt. So a cursor that was restored during a reboot showed files again |
| A synced claim, and that presumption | Chosen. One more sync for each group, 0.73 ms where we measured. After a start or a failover the holder is still presumed to have had every batch that there was then, since a lone gateway cannot tell that its disk is old |

We first meant the holder's next claim to lower that presumption. But a claim that a proxy or a member delays across the restart would lower it too far. So only a release does, or a claim under a later lease.

## How a cursor knows what it has missed

We first compared batch numbers: a claim past the cursor was a copy's, and a range that had been doubted once was not doubted again. That took *how far* for *how often*.
After an `again` the same batches are handed over twice, and no number moves. A folder that had settled 60 files printed 59 that another had shown since.

| Option | Verdict |
|---|---|
| The cursor saves its lease's number | A backup from within one lease looks current, and an empty disk gives the numbers out again |
| A count of claims | Two clones count alike, and a restored cursor can count past its later self |
| Random stamps, compared only for equality | Chosen. The gateway draws one whenever a collector may have handed over, and a cursor saves one of its own with each group, for its claim |

So there is one rule: a hand-over whose stamp the cursor does not know puts in doubt all that it reached. It replaced both comparisons, and a third that caught a live clone.
The name is bound to the private folder's inode and birth time, which makes a plain copy another collector outright.

`collector_ordeal_test.py` mixes restarts, lost disks, restored, removed and copied cursors, takeovers and settlements from a seed.
Its second seed found that a staged file's doubt was only in the cursor, so a later cursor that was put back showed the file. Such a file now has a note beside it.

## What the second collector does with a doubt

It takes the lease, notes the doubt in its cursor, and releases the lease again. The gateway keeps the last collector that *claimed* apart from the last that *held*.
So a first collector that was only slow to restart comes back with no doubt of its own, and its collections end the second's. Had the second kept the lease, an 11 s restart would have stopped the inbox until the staff came.

A stop by SIGTERM collects what was printed and takes back the rest of the claim. Otherwise each rolling update under load would leave up to 1,000 files in doubt.
Finishing the group instead would keep a stalled pipe's process alive without end.

## Staying alive

| Option | Verdict |
|---|---|
| Each request renews | A download or a stalled importer outlasts any term, and two collectors could then take a large file from each other for ever |
| One heartbeat for all of a process's inboxes | A group would have to carry it to every owner |
| A thread renews each lease, and the term grows by 50 ms an inbox | Chosen. It makes at most 60 requests a second, whatever the hub's size |

## The format

The lease is an extension of a record that 0.4.1 knows, so a member on that release still opens the store. A new kind of record would have had to wait for the whole group.
The numbers start again on an empty disk, so a holder quotes its name too.

## Measured

On four cores of a shared machine. Both releases' `receive` ran in turn against one gateway of this release, so the new one has this release's other changes too.

| | 0.4.1 | With the lease |
|---|---|---|
| 3,000 files of 1.3 kB, three runs | 1.91, 1.89, 1.41 s | 2.15, 1.70, 1.50 s |
| One file into a new folder, seven runs | 39 to 43 ms | 43 to 45 ms |
| `--all` over 1,003 empty inboxes (59 peers of 17 channels), two runs | 25.4, 14.7 s | 17.5, 14.8 s. It takes no lease where there is no batch |
| `--all --follow` there, idle: gateway and collector | 0.7% and 0.4% of a core | 0.9% and 0.9% |
| The same with a second collector that waits | | The gateway 2.8%, the first 2.6%, the second 7.2% |

There, taking all 1,003 leases took 3.3 s and releasing them 1.2 s. A batch that was sent then reached the second collector 5.5 s after the signal.

Three `receive --follow` shared an inbox in four runs of two minutes, through 111 SIGTERMs, 69 kills, 19 pauses of 12 s and 19 kills of the gateway. A script stood for the staff, and settled 26 doubts from the printed paths.
Each of 117,874 batches was printed once.

With the presumption after a start taken out, a history of a group with kills and pauses failed `one_collector`, as it should.

## What went wrong

- Renewals were first a `PUT`. A test's proxy passed only `GET` and `POST`, which had been all that a collector needed, so the lease was granted and every claim refused. They are a `POST` now.
- That moved them to a path which 0.4.1 answers with `404`, and not `405`. A failover to such a member ended `receive`, as a test with the real release showed.

## A gateway that has lost the lease

An empty disk knows of no lease, and a backup of none that is later. A collector that was waiting tells the gateway what it has lost. But a new one that came before the holder was handed every uncollected batch.

The gateway does learn that it went back, when the sender has receipts for batches that it lacks. It now stores how far the sender had come, ahead of the refill, and tells every collector. One that has collected with its own cursor ignores that, and a new one has a doubt.
We did not fold it into `others_through`: the holder would then be stopped by its own hand-overs. The cost is that a replaced machine's unread files wait for one `again --all`, as do those of a bank that had no collector yet.

A takeover sets the same mark. The survivor does so when the sender's first question shows an earlier era than its own. The book's own era would not do, since it is cleared whenever the whole group stops.

That left histories which the gateway cannot tell from harmless ones.

| History | It looks like |
|---|---|
| The backup lacks the lease and no batch that has a receipt | A plain restart |
| A former collector comes back, with its own cursor, before the holder | The holder's return |
| After a takeover, a channel reaches the survivor once the sender has the era from another | A plain restart |
| Only the lost members stored a batch, and its receipt never reached the sender | A new batch |

## The sender keeps the turn

All four need a record that outlives the disk, and only the sender has another disk. A *turn* begins with a lease's first claim. It has a number, a hash of the collector's name, and what that collector was told of the others.
The status carries it, the sender syncs it and says so in an echo, and each new channel's position shows it again. A gateway that does not know that turn ends its lease, and presumes that the turn's collector had every batch that was ever offered.

| The sender keeps | Verdict |
|---|---|
| Each claim's stamp | Every claim would wait for a round trip, and nothing could be collected while the peer is down |
| The last *holder* | A standby that took the lease only to find a doubt would become the one that is trusted after a restore |
| The last collector that claimed, stored only when that changes | Our first design. It misses a backup from between two runs of one collector, whose lease is released. To close that, every restart would give the next collector a doubt |
| The first claim of every lease | Chosen. A plain restart casts no doubt. Each run of `receive` that has a batch costs a round trip and a sync at the sender |

Only a change of collector must wait for the sender. It first asks for an echo, and begins the turn after that: a turn that the sender may or may not have stored holds up the last collector too.
The acknowledgement is not a second position, since the receiver takes a position's later receipts as a sign that its disk went back.

The last collector and an inbox's first go on without the sender, as 0.4.1 promised. That cannot be made safe: to the disk, the sender and a newcomer, a backup from before such a run looks like a disk that no one has read.
So what happens while the sender is away is on one disk only, as collections are. After a start, claims wait up to 5 s for the sender, or a former collector would usually beat it to a restored disk.

The marks for a refill and a takeover stay. They are all that there is with a sender of 0.5.0 or earlier, and they cover a first collector that the sender never heard of.

## Holding when the sender is away

[A start now catches up first](start-catches-up.md), which has replaced this section and the next.

Two doubles are left, and in each two histories look the same. The rule elsewhere is then to hold, so we built that: no turn begins until the sender has stored it, and after a start no claim is taken until the sender is heard.
It is two conditions in `needs_sender`, and `files take-over` is the staff's way round. Each history ran once on real processes, with `receive`.

| History | Today | With the hold |
|---|---|---|
| A collector runs while the sender is away. The disk goes back, and another starts | Both show files 1 and 2 | Only the second does |
| A new collector runs after the backup. The disk goes back, and the old one starts while the sender is away | Both show 2 and 3 | Only the new one does |
| **No restore, and one collector.** It runs again while the sender is away | It shows the waiting files | It shows nothing, until the sender returns or the staff take over |

So the hold removes the doubles, and is not kept. The third history is every outage of a peer, and to the gateway it is the first one's beginning and the second one's end.
A bank could not collect payments that already have receipts, which 0.4.1 allows, and the same collector would not resume at once. Four tests of the leases state those promises, and failed.
A double needs that outage, a restore and the wrong collector together.

| Narrower hold, not built | Why it leaves the bug |
|---|---|
| After each start, any collector but the last has a doubt | It mends only the first history. A bank's first `receive` after any reboot would stop |
| Tell a copy of `data_dir` by its inode and birth, as a collector's folder is told, and hold only then | It would cover the manual's restore by `tar`, and spare plain restarts. A volume's snapshot keeps both, so it still looks like a reboot. Built since: see below |

To remove it at no such cost, the turn needs a third disk that is there when the sender is not. A group has one, and meets this only if it is taken over or restored whole.

## Telling a copy from a restart

A backup does not carry the inode and birth time of the `store` folder. So each inbox's lease record notes them, and a lone gateway that finds others knows that its store is a copy. It then does two things, one for each double.

| On a copy | Removes | Costs |
|---|---|---|
| No claim is taken until the sender is heard, or the staff take over. That outlasts a restart | The backup's own last collector, started while the sender is away | A restore during a peer's outage needs `files take-over` |
| The last collector, or an unknown first one, is presumed to have had every batch in the store | Another collector, after a run that the sender missed | After a restore or a move to another volume, a new collector has the uncollected files in doubt |

The hold alone would not do: the sender knows nothing of a run that it missed. A plain restart, and an outage with no restore, go on as before, so the four tests that the wider hold failed still pass.

| Where the identity is kept | Verdict |
|---|---|
| A marker file that each start replaces | It would also see most backups that are copied into the old folder. But each start must write, even on a full disk, and the marker may change only after every inbox has stored its doubt. Not built |
| **In each lease record** | Built. The doubt and the identity are one write, and earlier releases ignore the added fields |

Our first build noted the identity only once an inbox had a batch. That write missed the batch's commit, so a backup just after it had none, and one double still showed. It is now noted as the sender is first heard.

| History | Seen as a copy |
|---|---|
| The manual's restore, by `mv` and `tar` | Yes |
| A move to another volume or machine, by copying | Yes, though nothing was lost |
| A rename, a remount, or a disk that is moved whole | No, and rightly |
| A volume's snapshot, or files copied into the old `store` folder | No. The row stays for these |
| A backup from before this release had heard the sender | No, since it has no identity |
| A group, and a takeover | No. Each member's copy has another folder, so every failover would look like a restore |

One double is left even on a copy. A collector whose cursor has held this inbox's lease ignores the presumption, unless the store names another as the last. So it can repeat a rival's run that the backup and the sender both missed.
That rival was the inbox's first collector, or the staff let it take over. To doubt there would stop every bank's only collector after each restore.

### Which collector is the last

We first presumed for `handed.by`. While a lease is open that can be the collector *before* its holder, so after a move the holder had its own unshown files in doubt. A reviewer (a model) found it.
The presumption now goes to the holder once its turn runs.

| After the backup | Who is told, and how |
|---|---|
| The holder ran on, with or without the sender | Every other collector, by the presumption |
| Another collector ran | The holder. That was a change, so the sender stored its turn, and the copy takes no claim until it has heard the sender |
| The holder had claimed nothing, and the collector before it ran without the sender | The holder. Its turn does not run, so the presumption stays with the one before |

The second row needs a sender that keeps turns. So if it has never stored one, as with 0.5.0, the presumption stays with the collector before, and the holder has a doubt that may be false.
If the staff let the other take over without the sender, and the sender never heard of it, that is the double which is left above. The wrong presumption had covered some of those histories by accident.

### Batches that the copy lacks

The presumption first reached only as far as the copy's own batches. A tester (a model) had the last collector take a later batch while the sender was away, and then restored the backup.
The sender gave that batch back, and a former collector showed it again. Only `lost_through` covered the refill, and a cursor that has held the lease ignores that.

| Option | Verdict |
|---|---|
| Every collector heeds `lost_through` | It would stop a bank's only collector after each restore. Not built |
| Raise the presumption when the sender is heard | A lease that was granted before then would not learn of it. And `handed.by` misses a last collector that took back its whole claim. Not built |
| **When a copy first hears the sender, it treats its own last turn as a lost one** | Built, with `restore_turn`. Only that turn's collector can have run without the sender. It is presumed to have had every batch that was ever offered, and any open lease ends |

So after a move the holder takes its lease again. `files take-over` lifts the hold but not this step, so the record has three states where it had a flag.

| Still doubled | Why |
|---|---|
| A restore that looks like a restart, in this history too | The gateway does not know that it is a copy |
| The staff let the wrong collector take over on a copy | Its turn becomes the last, so the presumption goes to it |
| Neither the backup nor the sender has the last collector's turn, and a collector that has run before starts | As above. That includes an inbox with no turn since 0.5.0 |

These three follow from the code. Only a snapshot's own last collector has a marked test.

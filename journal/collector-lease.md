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
| A synced claim before each group is shown | One more sync for each group, 0.73 ms where we measured. And it proves nothing after a start, since a lone gateway cannot tell that its disk is old. Not built |
| A claim in memory, and a presumption after each start | Chosen. It takes 0.14 ms. After a start or a failover the holder is presumed to have had every batch that there was then |

We first meant the holder's next claim to lower that presumption. But a claim that a proxy or a member delays across the restart would lower it too far. So only a release does, or a claim under a later lease.

A client claims after its cursor has passed the files, and before it shows them. So a claim under its own name that is past its cursor can only be from a copy, or from after its backup.
The name is bound to the private folder's inode and birth time, which makes a plain copy another collector outright.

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

## What is left

An empty disk knows of no lease, and a backup of none that is later. The holder takes a new one within seconds and says how far it has come, and a collector that was waiting tells the gateway what it has lost.
But a new collector that comes first is handed every uncollected batch. We could hold all that a refill brings. That is just how a replaced machine looks, though, whose unread files the manual promises to show again, so it is a stated limit.
Keeping the lease at the sender too would narrow it, and is not built.

# A new owner goes on for a peer that is down

## The problem

A store that has just opened cannot tell whether its disk is old, so it answers `503 catching_up` until it has compared chains with the peer. In a group, every change of owner opens a store.
An independent tester (a model) stopped a peer, and restarted the member that spooled for it. New batches, receipts of old ones and `GET /v1/inbox` all got `503` until the peer returned, while `group status` said that all was well.

It was the third report of the kind. [The first](bugs/handover-stops-spooling.md) and [the second](bugs/lost-relay-moves-a-spooling-shard.md) had each added a rule against moving such a shard. A restart must move it.

## Options

| Option | Verdict |
|---|---|
| A group's store never compares, since rules 5 to 8 prove it current | True within the budget of one lost disk. But a bank that restores every member from a backup would number batches again and deny receipts. The model finds that in 20 steps (`no-compare_first`) |
| Write "has compared" in the journal | The backup has it too. The same 20 steps (`no-brief_in_memory`) |
| Take any live copy for caught up | Its owner may itself have been waiting for the peer since a restore. It must be known for each session |
| Pass it on only in a planned handover | Less code, but a crash would still stop the spooling |
| **Ship it with the writes, and keep it in memory** | Chosen |

## The design

The owner asks its store for a *briefing* after each synced job and each heartbeat, and ships it when it has changed. It lists the sessions that have caught up. A copy keeps the latest in memory, and its store opens with it.
The new owner is then in the position of a lone gateway that has kept running while its peer went down. It still compares at the next handshake.

- The first draft listed only peers. A sender also learns from the comparison the largest batch that the peer can take, and without that a new owner would accept one that could never arrive. So that goes along.
- A session whose receiver withholds receipts is left out, since the journal does not hold how far.
- A damaged copy opens with no briefing, and so does one that a member of 0.3.3 feeds.

It replaced both rules against moving, the two questions that they put to the gateway, and an echo by which an idle inbox looked for its sender. Six tests of those rules went with them.

## What it gives up

A member that was cut off keeps its briefing. If the other two are then both restored to before that, it serves from a stale copy until the next handshake, where it used to wait for that. Two old disks are outside the budget.
The planted bug that takes over from an old term showed what follows: the stale owner numbered batches again, and the session forked, where the peer used to put it right. That bug now drops its briefing, so that its run can end.

# Taking over with no majority

## The problem

A bank that lost two of its three sites stayed stopped until one came back, or until the operator signed it a new key. So did one whose member restarted while a site was lost.
`tests/models/takeover.cc` had the rules, with each site as one store. It said nothing of how several survivors agree, or of etcd, which has lost its majority too.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Where the era lives | In the high bits of the term's number. Relays already route to the highest term, so those of 0.3.3 follow the survivors too | A field beside the term: every message, the file `group` and the relays' claims would change |
| What orders two takeovers | The second, then the member | A count. A stale site that takes over last would rank below two earlier drills that it never heard of, and every peer would refuse it for good |
| Who picks each shard's copy | Every survivor, from the same inventories, each made once its shards have stopped | The asked member, from its last heartbeats. That is one step less, but shards that still have a majority can change holders in those 100 ms |
| How many holders the first record has | One. The ordinary claim then finds a second | The best two. Rule 7 lets either live holder claim without comparing, so the shorter could win |
| etcd | Claims and changes go on when it fails, while any member is left behind. The models already allow it to be emptied at any time | `--force-new-cluster` first: a second irreversible step on a bad day, and the returning nodes would have to be added one by one |
| A returned site's copies | Their uncollected batches become plain files, and the copies go | Keeping them whole, which needs twice the disk for a day's retained batches. Mending them, which would be quicker, but an interrupted takeover could then pick a copy whose batches were already listed |
| Who decides that a leftover is not in doubt | The staff's command, through the ordinary API | The member, which would need look-ups across members of its own |

## Found by reading, before the first run

Each would have let a site that was only cut off number its terms above the survivors'.

- A `Refused` tells the sender the promise that beat it. So nothing but a heartbeat is read from another era, and nothing is answered.
- A claim numbers on from etcd's entry, and both sides may reach etcd. So an entry names its era.

A fence that only ever rises would also have refused the bank for good once it went back to one gateway, or founded a new group. So a lone gateway shows no era, and a new group shows its founding time.

## Figures

With five real members for each of two banks, and etcd down to one node of three, the command returned with every shard served in 2.0 and 1.9 s.
`leftovers list` first asked about each batch in turn, and took about 38 s for the two members of one history run, 10 ms from the owner. It now asks about an outbox's in bulk, and about an inbox's only until one chain matches.

## What it does not do

- A peer that runs 0.3.3 skips the era. Its relays still send its answers to the highest term that they hear.
- A peer's fence is as old as its disk. After a restore it stands again once the survivors have spoken.
- A returned site is sent every shard whole, which for a day's retention takes far longer than a mending.

# A commit in one sync, and a receipt in three

Why a gateway has a redo log, and what it gained. [The manual](../docs/contributors/redo-log.md) has its rules and format. Figures are measured unless they are marked as estimates.

## The problem

A receipt takes three commits in turn: the sender's of the batch, the receiver's, and the sender's of the signed head.
A commit synced its segment, then `journal`, then `second-journal`, and a member then synced its `position`. The second holder heard of a small commit one sync late.

| At 0.4.1, with a round trip of 2 ms and emulated syncs of 2 ms | Syncs in turn: lone, group | Receipt, ms |
|---|---|---|
| As it was | 8, 13 | 23, 36 |
| A prototype with one sync a commit, not safe against crashes | 3, 3 | 15, 15 |
| The same with no fixed waits, and the receipt before the third | 2, 2 | 10, 11 |
| The estimate for the log: one sync a commit, no fixed waits | 3, 3 | 12, 13 |
| Its floor: the round trip and three syncs | 3, 3 | 8 |

The last sync that was saved here [lost data](bugs/flipped-bit-after-a-power-loss.md): with one copy, damage to the newest commit reads as a torn write. So a commit must be in two places when its one sync ends, with its bytes.

## Options

| | Why it loses |
|---|---|
| Sync both journals side by side, and leave the position unsynced | 5 and 7 syncs, in the prototype. And a position that lags lets a sound copy yield to an old one |
| Two trailers behind the chunks | A flip in the chunks still reads as a torn write |
| Small batches inside the journal's frames | A new journal, which members of 0.4.1 cannot take over. Bytes must be moved out at each rewrite, and 24 shards still make 24 syncs |
| One log as the store itself | A start reads every byte, and names must be copied forward ([store-layout](store-layout.md#layout)). Every store needs migrating, and replication rewriting |
| One store for each member | In the prototype it halved small batches' CPU, and not the wait. Shards could no longer move apart |
| **A redo log under `store::Disk`, one for each process** | Chosen. No store's format changes, nor anything that members send each other |

Only the system calls of a 3 kB commit, on ext4 with no journal, on four cores of a machine at a load of 35 to 60. Each cell is the range of three runs.

| | One commit in turn: median of 500, µs | 24 stores at once: commits a second | CPU-µs each |
|---|---|---|---|
| Today, lone | 473 to 645 | | |
| Today, a member | 582 to 812 | 6,700 to 8,500 | 147 to 171 |
| **Through the log** | 199 to 275 | 11,000 to 22,500 | 72 to 100 |
| The same, with the chunk written through the page cache | 145 to 196 | 14,200 to 24,200 | 58 to 65 |

The 24 stores shared 1,000 to 2,000 syncs of the log a second. Their ring had 8 MiB, and one thread synced their 96 files in turn whenever it was half full.
With those synced only once a second, the third row had 17,900 to 24,000. So the ring may be what limits a busy member: measure its size, and sync the files side by side.
The last row mixes cached and direct writes in one segment. It was left until [a profile asked for it](workers-in-a-member.md#a-commit-in-turn).

## What was built

`Disk` has one more call, `commit(files, writes)`, whose default syncs each in turn. `LoggedDisk` wraps any disk, the simulator's too. The first job to call writes the entry for all that have come, and the others wait for it.

In a group, `Recorder::commit` lists the same operations as before, all at once as it begins, and adds the position to the writes. The second holder makes a step of writes and syncs one commit, with its own position.
The sixteen rules and the messages stand, so old and new members mix. A journal's header is written after the commit and outside the log, or it would set off L7 each time.

| The design on paper | As built | Why |
|---|---|---|
| The fence is version 5 of the journal, and `group 3` | A few bytes that the log's own layer swaps on their way to and from the disk | The journal, the pledges and the split into parts know nothing of it. A reader of ours that forgets the log is refused too. One flipped bit cannot take it down |
| L7 retires everything | It syncs one file, and logs that the file's writes are forgotten | A member has up to 96 live homes, and one journal's rewrite would have waited for them all. The model still has the first form |
| The gateway runs `settle` as a disk job | The log has a thread. In simulations the commits do it | No loop has to own a log that all of them share |
| A log goes on after a restart | A start replays it, removes it and makes another | One path for every start, for a write of 16 MiB |
| On a full disk, commits wait until the replay fits | The replay takes the log's own dead space, and otherwise the disk opens as read-only | That needs no state in which a store is open and its homes are behind |
| The log is written past the page cache | Through it | Both copies and a sync took 265 and 267 µs through it, and 287 and 278 past it |
| An owner holds `naming_` through a commit | It holds a lock on each journal | A large commit would have held up every new segment and every filling |
| An owner's position vouches for the journal's header | For the end of the commit's own frame | The header now lags by a commit, so a journal that was restored to one commit earlier would have passed |

## What it gained

`bench/gateway/rates.py`, three runs of 2 s in turn, on four cores of a machine at a load of 50 to 110 whose disk others used too. Each cell is the median, and the worst.

| | 0.5.0 | [No fixed waits](awaited-batches.md), whole commits shipped, and no log | With the log | Target |
|---|---|---|---|---|
| A receipt at a round trip and syncs of 2 ms, lone: p50, ms | 23.0, 23.1 | 23.1, 23.1 | 12.0, 12.1 | 15 |
| The same in a group | 35.2, 35.3 | 30.7, 30.9 | 13.1, 13.2 | 15 |
| Receipts in turn on disk, a second | 66, 65 | 141, 138 | 172, 143 | 200 |
| A group accepts in turn on disk, a second | 285, 94 | 280, 162 | 361, 316 | 800 |

With the log and the old waits, one run gave 15.0 ms for both receipts, which was the gap between acknowledgements.
The last two rows miss. In memory that group accepted 1,594 a second, in one run. On the busy disk its one sync took 0.4 to 2.7 ms, and the direct write of the chunk comes before it. Neither row has been tried on a quiet disk.

| Where it should change nothing | No log | With it |
|---|---|---|
| Batches of 4 MB in memory, a second: seven runs | 92 to 127 | 94 to 119 |
| `PUT`s of 3 kB in memory, a second: lone | 24,700 to 28,100 | 23,200 to 26,800 |
| The same in a group | 15,100 to 19,400 | 16,100 to 16,900 |
| A group on disk at 0.5 Gbit/s, against 0.5.0: p50, ms | 60 to 94 | 52 to 99 |

Those runs differ too much to show a loss of under 10%.

## How it is tested

`tests/models/commit.cc` searches three commits through two kills or power cuts and a flipped bit anywhere, with each unsynced write old, new or torn. That is 3.5 million states. Each rule has a search that fails without it.
It has one store and entries of one size. `logged_disk_test.cc` has the rest: a crash at every call, then a second in the recovery, with a flipped bit. It also fails each write and sync, and runs eight stores on threads.

Nine rules and guards were then taken out of the code, one at a time. The random tests caught six, and L7 only in the run with threads. They missed the wait for a file's name, L8, and the finality of a failed sync, since a second journal or a rewrite hid each. Those four now have tests of their own.

## What it costs

- If `redo` is lost after a crash, the store counts as damaged, though `store salvage` still reads its homes.
- A small commit's bytes are written three times.
- A start after a crash syncs each live home in turn before it listens: three for a lone store, and up to 96 at a busy member.

## The receipt waits for the third sync

Both disks have the batch before the sender syncs the head, so that sync looked spare. **It is not.** `tests/models/receipt.cc` has one batch that may expire, three kills and one lost disk.

| Try | The model's answer |
|---|---|
| Give the receipt early, in a group | Refuted by one failover, with no disk lost. The next owner is briefed, and says "pending" |
| The same, lone | It holds while no disk is lost. Kill the sender and wipe the receiver, and neither can show the receipt. They then compare chains, and the batch is "pending" again |
| A sender that has restarted never says "pending" | Without expiry that holds, if we give up "either can show it". But a group could then not answer for a peer that is down |
| The same, with expiry | The batch is sent again, too late or withdrawn, and is never released, though it has a receipt |
| Release such a batch anyway | One that expired while its receiver was down is released |

The sender cannot tell a batch whose receipt it forgot from one that never had one, and expiry needs them treated in opposite ways. So the target is three syncs.
Sending a batch before the sender's first sync would also save one. It is not modelled, and stays out: a briefed owner could give that number to another batch.

With three syncs the model holds, under these rules for a batch's [outcome](outcomes.md). Each has a search that fails without it.

| Rule | Says |
|---|---|
| V1 | The receiver signs an outcome only once it is synced |
| V2 | A refill brings each outcome with it, and is not judged again |
| V3 | A stopped batch that was offered before the receiver's start is *in doubt*, and never void, since the bank may have read it on a disk that is lost. A sender that starts takes all its batches as offered |

V3 needs no new field: it is `offered` in the first position that the receiver hears. Its price is that a mere restart of the receiver, or a change of its owner, puts in doubt what was in flight and then expired.

## `receive` still syncs for each file

It could print 1,000 paths for one sync of its folders. But it promises that no path comes twice, and that a power cut leaves at most one in doubt. So each path needs a sync before the next, and sharing them would put a whole group in doubt. The files' own bytes, and the hot folders, already share theirs.

## Wrong guesses

- That the log should be a new format of the store. Under the disk's interface it needs no migration, and no agreement between members.
- That L6's halves could be removed one at a time. With entries of one size, the room that is kept already protects live entries, so the first half's search removes both. Real entries differ in size, and need each.
- That the log slowed large batches in memory. It was behind in the first three pairs of runs, by 4 to 12%. With the order reversed it was ahead by the median, and a whole run makes under 3,000 syncs.

# A commit in one sync, and a receipt in three

A design, not yet built. It is the first part of [workers and the log](workers-and-the-log.md), and needs no other. Figures are measured unless they are marked as estimates.

## The problem

A receipt takes three commits in turn: the sender's of the batch, the receiver's, and the sender's of the signed head.
A commit syncs its segment, then `journal`, then `second-journal`, and a member then syncs its `position`. The second holder hears of a small commit one sync late.

| At 0.4.1, with a round trip of 2 ms and emulated syncs of 2 ms | Syncs in turn: lone, group | Receipt, ms |
|---|---|---|
| As it is | 8, 13 | 23, 36 |
| A prototype with one sync a commit, not safe against crashes | 3, 3 | 15, 15 |
| The same with no fixed waits, and the receipt before the third | 2, 2 | 10, 11 |
| **This design** (estimate): one sync a commit, no fixed waits | 3, 3 | 12, 13 |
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
The last row mixes cached and direct writes in one segment. Leave it until a profile asks for it.

## The design

The files of a store stay as they are, and are the *homes* of what the log holds. They are synced later, and off the path.

```
 shard 3 ── commit ──┐    1. write the entry twice     redo   [ 41 | 42 | 43 |  ..  ][ 41 | 42 | 43 |  ..  ]
 shard 9 ── commit ──┼──► 2. ONE sync                               first half              second half
 a copy  ── commit ──┘    3. write the homes, unsynced: journal, second-journal, position
                          4. return.   Later: sync the homes, and say in a new entry that 41 to 43 are retired
```

`Disk` gains one call. Its default does what a commit does today, so every test's disk goes on working, and so does a gateway with no room for a log.

```cpp
struct Write { FilePtr file; uint64_t offset; std::vector<ByteView> parts; };
/// Makes durable what has been written to `files`, and then `writes`. No crash leaves one of `writes` without the former.
/// By default: sync each of `files`, and then make and sync each write in turn.
virtual DiskStatus commit(std::span<const FilePtr> files, std::span<const Write> writes);
```

`LoggedDisk` wraps any disk, the simulator's too, and has no thread of its own. The first job to call writes the entry for all that have come, and the others wait for it.
Each of its files keeps a copy of its unsynced writes until they pass 128 KiB. A commit puts those in the entry, and syncs any other file first. So a small commit takes one sync, and a large one two.
A frame too large for an entry is written and synced at home, as today. While half of the ring is live, every commit counts as large, so that a burst of bytes cannot fill it.
The gateway runs `settle` as a disk job each second, and when the log says that it is half full. That syncs the homes, and the next entry retires what it covered.

| Rule | Says | Without it, the model finds |
|---|---|---|
| L1 | An entry is written twice, half a file apart | One flip loses a confirmed commit, or makes a start refuse the store |
| L2 | It holds a small commit's chunks, and the position. Other chunks are synced before it is written | A record with no chunk, or a position that denies a commit |
| L3 | It is written only once the one before is synced | A torn entry passes for damage |
| L4 | Frames and positions go home only once it is synced. Chunks may go at any time | A position or a frame that is ahead of the rest |
| L5 | It is retired only by a sync of its homes that began after they were written | A confirmed commit is undone |
| L6 | Its place is used again only once a synced entry says that it is retired, and there is always room for such an entry | A gap, or a log that is full for ever |
| L7 | All is retired before a file with a live entry is created again, renamed, linked, removed or discarded in, or before a plain write overlaps that entry | Old frames are replayed onto a new journal |
| L8 | A start writes the missing copy of each live entry, and syncs the log, before it replays | What a start showed is lost at the next |
| L9 | While an entry may be live, a release that knows no log refuses the store, by both journals | That release opens the homes alone, and loses commits |

`tests/models/commit.cc` searches three commits through two kills or power cuts and a flipped bit anywhere, with each unsynced write old, new or torn. That is 3.5 million states. Each rule has a search that fails without it.
It has one store, entries of one size, and only the journal's rewrite for L7. It leaves out the journal's header, damage to `position`, a full disk and a failed sync. Those need the simulator's disk.

**What it does not survive** is what today's journals do not: damage to both copies of one entry. For the newest, that reads as a torn write. A flip in a chunk that has been retired is found by its checksum, as now.
One thing is new. If the file `redo` is lost after a crash, the store counts as damaged, though `store salvage` still reads its homes.

### The format

```text
redo   = two halves of equal size, each: header, padded to a page, then entries
header = "RMREDOLG", u32 version 1, u64 salt, u64 XXH3 of those
entry  = u64 number, u64 number of the oldest live entry, u32 bytes of the body, u64 XXH3 of the body,
         u64 XXH3 of those 28 bytes, seeded with the salt plus the entry's offset in its half. Then the body, padded to a page
body   = for each write: varint kind, text file, varint offset. Kind 0 goes on with a varint length and the bytes.
         Kind 1 has the bytes of the write before. A reader refuses any other kind
```

Both copies have the same offset in their halves. An entry that does not fit before the end goes to the first page after the header. The salt is random, so no batch can hold a false entry.
A start tries every page, takes the sound entry with the highest number, and replays from the oldest that it names. A missing one in between is damage. An empty entry that names itself retires all.
A replay creates no file, since a store syncs a name before it commits to it.

| Constant (estimates) | Value |
|---|---|
| A half | 8 MiB, or 1 MiB on a disk that is not durable. It is written in full once, and past the page cache from then on |
| An entry | At most a quarter of a half. Commits that do not fit take the next |
| A small commit | Up to 128 KiB of chunks. One that finds the ring full waits for `settle` |

### Starting, stopping and old releases

The *fence* of L9 is version 5 in the header of both journals of a lone gateway, with the layout of version 4. Release 0.4.1 takes the second file if it cannot read the first, so one is not enough.
The version is written in place, and a journal that is written afresh keeps it. A start that finds it in one file sets it in the other. In a [split store](a-store-for-each-worker.md) only `journal` and its twin have it.
For a member it is `relaymesh group 3` in the file `group`, with the layout of 2. Its shards' journals stay at version 3, so a member of any release can be sent them.

| At | Steps |
|---|---|
| A start with no fence | Open as today. Then make `redo` or give it a new salt and one empty entry, sync it and its name, set the fence and sync. A kill in between leaves no fence, and nothing that counts |
| The same, with less than the 128 MiB reserve free | No log and no fence. Commits take today's path until a later start |
| A start with the fence | L8, and replay. It needs room only for what is live, which the reserve has. Then the stores open as today |
| The same on a disk that is full or read-only, and `store check` or `store salvage` | The live entries are laid over reads, in memory, and nothing is written. On a full disk, commits wait until the replay has fitted |
| A stop in good order | Retire all, and take the fence away. The folder is then one of today's |

So no store is migrated. A backup is whole on the same terms as now: a stopped gateway, or a snapshot of the volume.

### In a group

- **The owner.** `Recorder::commit` lists the same operations as today, all at once as it begins, and ships them. It adds the position to the writes, unless another job's sync is under way. It holds `naming_` meanwhile, or `read_part` could miss bytes that are listed and not yet home.
- **The second holder.** A step of `Copy` that has only writes and syncs becomes one `commit`: its segments as `files`, and its frames and the position as `writes`. Any other step is made as today.
- **Every position** is written by `commit`, under one lock for each copy, since two threads now write it.
- **A journal's header** is written after the commit, and never through the log. It may lag, as now. Logged, it would set off L7 at each commit.
- **Shortage.** What is shipped cannot be taken back. So with less than the reserve free, an owner takes today's path, where a shortage comes before the record.

The group's sixteen rules stand, and so does `group.cc`: a holder still syncs its position with all that it counts. Old and new members mix freely, and a commit takes one sync once both holders are new.
Each commit blocks a disk thread, so a member needs one for each of its copies, where `EventLoop` allows 16.

### No fixed waits

A client that awaits each receipt gets 65 a second on any disk, since acknowledgements are 15 ms apart. Other small batches should go on waiting for each other, which saves a quarter of their bill.

A batch is *awaited* if a request waits for its receipt, its channel has no other pending, and it came within 15 ms of the last receipt. An [instant](next-formats.md#the-map) channel's always are.
It then skips the sender's linger and both stores' intervals, and [its run says so](next-formats.md#the-stream). The receiver skips `kLeastSettleInterval`, `kLeastAckGap` and `kWaitForWhole` for it, for one run in each commit at most.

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

With three syncs the model holds, under these rules for a batch's [outcome](next-formats.md#outcomes). Each has a search that fails without it.

| Rule | Says |
|---|---|
| V1 | The receiver signs an outcome only once it is synced |
| V2 | A refill brings each outcome with it, and is not judged again |
| V3 | A stopped batch that was offered before the receiver's start is *in doubt*, and never void, since the bank may have read it on a disk that is lost. A sender that starts takes all its batches as offered |

V3 needs no new field: it is `offered` in the first position that the receiver hears. Its price is that a mere restart of the receiver, or a change of its owner, puts in doubt what was in flight and then expired.

## What it deletes

`File::sync_with`, `Recorder::sync` for two files, `kLeastEarlyBytes`, and the wait of `Copy::unmarked_` for all but the rare commit with no position. That is about 60 lines, against 450 new ones (estimates). The readers of old journals and trailers stay.

## Wrong guesses

- That the log should be a new format of the store. Under the disk's interface it needs no migration, and no agreement between members.
- That L6's halves could be removed one at a time. With entries of one size, the room that is kept already protects live entries, so the first half's search removes both. Real entries differ in size, and need each.

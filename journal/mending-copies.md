# Mending an old copy

## The problem

A member cannot tell that its disk is old, so after a restart its copies were made again from nothing. When all members restarted, each shard waited for that.
An independent tester (a model) showed that this covers a day's collected batches, at one 2 MiB window for each round trip.

## Options

| Option | Verdict |
|---|---|
| Go on from the position on disk | After a power cut nobody has the log, and writes past the position may have reached the disk in any pattern |
| Take files of equal name and size for equal | Segments are written over, their numbers come back, and a follower does not sync |
| A larger window | Still sends and writes everything |
| **Compare digests, and send what differs** | Chosen. It trusts nothing of the old copy, so no rule changes. It also mends rot, which a rolling restart always has. It reads everything |
| Keep, for each quiet file, the place of its last write | Reads next to nothing. But that must be withdrawn on disk before every later write, 0.3.3 would not do so after a downgrade, and rule 11's reading of the source would have to shrink to match. Not built |
| Adopt the copy before its collected batches have been compared | Changes a copy that has a stamp, which rule 8 forbids. Not built |

## The design

A whole copy was already shipped in parts, each at its place among the live writes. A digest now goes where the part would have gone, and the member reads its own part at that place.
If they agree, that is the same as having written it. If not, the member makes it a hole, as in a new copy, and the owner reads and ships it later, at that later place. So no new case arises from renames, removals or writes under way.

- All comparing comes before any sending, so the copy never needs more room than the larger of the old and the new.
- The digest is SHA-256, since a peer chooses the bytes.
- Each file is synced as its comparison ends. Syncing all at the adoption would look like a stall in a large store.
- A short read goes through the page cache, which after a failed sync shows bytes that the disk lacks. A short part that agrees is therefore written again.
- The member decides whether to mend, and says so in its first answer. So either side may be 0.3.3. In 13 restarts under load with a random mix of releases, all 1,879 batches got receipts and every store checked sound.

## What went wrong on the way

- A half-mended copy could take the disk's last byte, and giving it up needed a write of the pledges first. A new copy never had that problem, since the pledges do not name it. It is now erased first, and at a start with no room so is any copy with no stamp.
- The owner at first waited for the member's answer before it compared. That cost every empty shard a round trip, so it now begins at once.

## Figures

Three members 25 ms apart hold 1.5 GB of collected batches, and are all killed and started. The whole mesh ran on two cores of a busy machine.

| | First receipt | Three copies | MB written by each |
|---|---|---|---|
| 0.3.3, one run | 21.3 s | 42.1 s | 1, 1,495, 1,495 |
| Mended, two runs | 4.8 and 6.2 s | 8.1 and 10.7 s | 1, 1, and 1 or 69 |
| Mended, with nothing retained | 0.85 s | 1.1 s | 1, 1, 1 |

## Serving without reading what is retained

The wait still grew with what was retained: the owner read and hashed it twice, once for rule 11, and the follower once.

| Option | Verdict |
|---|---|
| Read on more threads | 10 GB takes over 3 s from any one disk |
| Skip the batches that are collected | The follower may never have synced them, so a power cut and one more kill could lose them |
| Compare the two journals' checksums | The same: a follower's journal can reach its disk before the chunks do |
| Mend the other holder in place, which has synced everything | Changes a copy that counts |
| **The follower notes how much of each segment it has synced, and in which term** | Chosen |

It is the design of the quiet files above, without its two costs. A store writes a segment once, in order, and uses no name twice while it is open, so a note never has to be withdrawn. And the term names the opening, so the owner keeps nothing and a downgrade cannot mislead it.
Rule 11 shrinks to the batches that lie beyond the note, since only those can be sent. Rot in the rest is found later: the copy is mended again, in full, once it is a follower again.

Three members held 10 GB of collected batches of one peer, on tmpfs, and were all killed and started. The mesh ran on four cores of a busy machine. `SettledSegments` has the same with torn writes, on simulated disks.

| | First receipt | MB read by then, at the owner and the follower | Three copies |
|---|---|---|---|
| Before, one run | 14.0 s | 20,457 and 10,185 | 26 s |
| With the note, two runs | 0.27 and 0.46 s | 120 and 1 | 19 and 33 s, and then two again for a second mending of about as long |

That second mending is the price, with one sync a second at each busy follower. A member that was away for 10 s and missed 184 MB was sent 185.

### The note at first claimed too much

It named all that the follower had synced, with writes that the store had not yet synced. A power cut tore those at the holders, and nothing compared them, so the new holders differed.
`EqualTheOwnersWheneverThePowerFails` passed by luck with GCC. Clang evaluates two of its draws in the other order, and so 21 of 40 seeds failed.
By the order of a commit no record names such bytes, since a member syncs chunks before their frame. But copies are meant to be equal whatever the store does.

The note now has only what the store had synced at its last mark, and that mark's position. It is used only if the new owner's copy has reached that position: a sync is shipped as it begins, and a disk may be old.
All 40 seeds then pass in both orders. The figures above were not measured again.

## Left

A member that returns to a shard that serves still reads all of its copy, and the owner all of its own, twice. That took 36 s for 10 GB above, with two copies meanwhile. It is also the only scrub that a group has.
A disk cannot cut a file short, so one that is longer than the owner's is sent whole. That is the likely cause of the 69 MB.
Within a note, bytes that no record names may still differ until the second mending: a hole that was not synced, or the unsynced tail that a killed process left in an earlier opening. That is from reading the code, and has no test.

## With 10 GB retained

Three members, with their stores in memory and the 10 GB in one shard. A member was killed for 10 s, and missed 201 MB. It was sent 205 MB, both as the owner and as the follower, and had its copy again 13 to 14 s after its start.
After all three were killed under load, the next receipt came in 0.38 s. That is one run, and a kill keeps the page cache that a power cut would lose.

# Each disk's room has one owner

## The problem

Every member's batches are copied to the others' disks. Each owner measured those disks, and guessed the rest from what the others said they had promised. Five fixes had added a rule each:
seniority, a memory of 2 to 4 s, an exemption for small batches, a limit on that exemption, and margins for space on its way back. Real runs [still went 37 MiB into the reserve](bugs/small-batches-overfill-the-disks.md).
No member could ask another for room either, so each shard dropped its collected copies at a quarter of the free space.

## Options

| Option | Verdict |
|---|---|
| A fixed share of each disk for each owner | The largest batch falls to a third |
| Ask every disk before each batch | A round trip for each, and a silent follower stops all of them until it is taken for dead |
| A grant for each shard and term | 24 standing shares of each disk, and each must be handed on or ended with its term |
| **A window for each process, on all that it has ever taken** | Chosen. It rides on the heartbeats, a lost one costs nothing, and it ends with the process |

A disk counts the highest limit that a member may still go by, until that member names a later round. Half of the room is out in standing shares, so on a disk with room no batch waits.
A batch is granted whole or not at all, and all disks prefer the same one. `Allotment.NeverLetsMoreBeTakenThanFits` checks the sum over a million steps of late news.

For collected copies, a disk first said how many bytes it lacked. On paper that sheds again with each heartbeat until the space shows. It now names a cap for every shard, which can be obeyed any number of times.
So the shard that retains most gives way first, and not the oldest copy in the bank.

## On real members

Two peers each sent 250 MB and 150 batches of 2 MB to three disks of 600 MiB, and the bank collected once they were full. Sampled every 5 ms, no disk went into its reserve in 20 runs of 21, most of them three at a time on four busy cores. In the other, one went 37 MiB into it.
Three earlier runs at once, on cores that another load had starved for a minute, did worse by the members' own measure: two were 25 and 39 MiB into it, and the third lost its owner.
Reading then found that an owner dropped a disk's limit once that member had stopped hearing it. It now keeps the last one. The run of 37 MiB came after that, and was not traced.
One cause that remains is that a member which was taken for dead is sent what it missed with no grant (`TightDisk.KeepsItsReserveWhenItsMemberReturns`).

## What it costs

- A batch that needs another member's copies to go waits about 2 s. An eighth of the room, up to 4 GiB, is kept ready so that most do not.
- An upload that loses a race for the last room gets its `429` after 5 s, and not at once.
- Names, padding and whole new copies are not granted. They show in the disk's next measure.

## A newcomer that is too small

Letting the smallest disk stand aside for any batch that does not fit would let one bad peer cost the group a copy, by announcing a huge one. So only a member that started empty in the last hour does.
After that the peers have been told the smaller size, unless one was down for all of that hour.

## Left

A program that fills every disk, and takes each member's 60 MiB as they are given up, [still stops the group](bugs/full-group-cannot-collect.md).

# A slow member

## The problem

An independent tester (a model) found that a slow member cost more than a dead one, in two ways.

| Fault | Before | After |
|---|---|---|
| The second holder's port falls to 10 Mbit/s, under 20 Mbit/s of batches | 0.7 Mbit/s, and nothing logged | 20.0 Mbit/s, with a worst wait of 0.18 s |
| The owner's syncs take 0.8 s, and its second holder restarts | No owner for as long as the disk is slow | A receipt after 7.7 s, from another member |

In the first, heartbeats passed and each shipment made progress, so no test for silence fired. In the second, a claim's own two syncs outlasted its 1.5 s, every time.

## Who is slow

| Option | Verdict |
|---|---|
| The owner compares how fast its two copies apply | Unfair. A follower makes no syncs and is never ahead of the second holder, so whoever is second looks slower, and they would swap for ever |
| Each member times its own disk jobs | Their work differs for the same reason |
| Every member syncs a probe each second | Fair, but 120 members on one disk would pay for it all day |
| **While any member's job has taken 250 ms, all time the same write** | Chosen. It is the write of their pledges, so it needs no new file, and is just what a claim must allow for |
| An echo behind the shipments, or counts of them in heartbeats | A member with a clogged port hears late, and would accuse the sound ones. Members of 0.3.3 would not answer |
| **The sender looks at its own queue for each connection** | Chosen. It knows the direction, leaves out the distance, and needs nothing of the far end |

Only the chosen ones were built. A member judges itself, from its own figures and the others' heartbeats, and then goes last in every order, as one that lacks relays does. Members of 0.3.3 understand that flag.
It is not left out as a hung disk is, since it would then get no new copies.

## What went wrong on the way

- A member that has been relieved looks well. So it stays last for a while, eight times as long with each relapse. The first wait was 1 s, which one lucky probe outlasted on a disk whose times vary. It is 2 s.
- A slow owner handed on only to the first of the order. That was the member that had restarted, whose copy had to come from the slow disk. It now hands on to any sound second holder.
- If the owner's own port is slow, its second holder's connection clogs first, because the follower is held to that pace. So one innocent member is named for some seconds, until a second connection clogs.
- Where every port is slow, the shard goes round once or twice before all three count as slow. A move for that cause therefore never cuts an upload, which might otherwise never end.
- The first rule compared a disk with most of the others. Of six members, the three that keep a very busy shard would then all count as slow, and the shard would wander. It is now compared with the slowest that is still sound, so two disks that fail at one moment hide each other.
- A whole copy fills any connection, so a sender that was making one at first kept its verdicts as they were. But a member that is too slow is being refilled nearly all the time, and one whose verdict had lapsed was never named again. Such a sender now only asks for a longer wait, of 4 s.
- A member whose votes take over 150 ms is wanted as second holder, and passed over in each claim. The owner then changed terms four times a second for good. It now pauses, twice as long each time.
- A slow holder that became a follower went on syncing until its new stamp was on disk. With syncs of 0.3 s, those left its shard at two copies for over 20 s. It now stops at once, since a later term serves.

## Left

Syncs of under 125 ms go unnoticed, though a receipt waits for about 20 of them. So does a slow port while under half a megabyte is on its way.
A follower that stays too slow falls 128 MiB behind and is brought up again, over and over, and its shard shows two copies.

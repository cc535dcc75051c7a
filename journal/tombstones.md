# A session ends with a tombstone

## The problem

A channel that has left the map has no handshake, so a receiver that starts cannot learn whether its disk is old. Release 0.4.1 asked the sender on the sessions that remained, with four lists, a mark carried on another channel, and the setting `settled_peers`.
That left [a loss](bugs/restored-disk-repeats-a-departed-channel.md), [a wrong answer](bugs/old-disk-hides-removed-session.md) and two stalls wherever no session remained. Each was excused because two histories look the same.

They do, but the gateway need not guess. And the map can tell them apart more often than we thought: the older attempts failed because "a map does not tell its past".

## The design

The map keeps a *tombstone* for each end of each channel, with the version that dropped it, and any *final statements* of its two banks. A receiver then asks two questions.

| | Sure if | Otherwise |
|---|---|---|
| Does this disk lack a batch? | It was caught up at that very end, or its staff said so, or a statement shows it | Empty polls get `503` |
| Were its uncollected batches collected on a later disk? | This run compared chains, or a group did that has served ever since | They are `awaited`, so collectors hold them. A signed mark in a statement collects those that it covers |

No statement can answer the second question with "no", since the bank may collect after it was signed.

## Options

| Option | Result |
|---|---|
| Refuse every empty poll after a bare tombstone, until a statement is in the map | The first sketch. Every removal by the old steps would then stop `receive --all` at the next restart. So the disk stores the version of the end that it saw, which a return and a second end outdate |
| The existing `sent` and `collected` heads as the statement | Neither says that it is the last, so an old pair would pass. The statement names a version of the map, and carries the `collected` head as its mark |
| Only the receiver states | It cannot know that a closing session is empty, and it may be the one that is down |
| Only the sender states | A failed bank will not. The receiver's word came first, until a tester (a model) showed that a careless `--through 0` then hid proved receipts. Now the higher number counts, and the receiver answers a sender that overstates by giving those batches up |
| `map sign` refuses a removal with no statement | It breaks the old steps, and a revocation must not wait for anyone. It warns |
| The coordinator gathers statements, and adds them outside the signed root | It would save the operator a step. But 0.4.1 refuses a map with bytes after its parts. Gathering them for `map sign` is not built |
| Deleting the lists that the sender gave on other sessions | Done, and partly undone. A restored receiver of 0.4.1 then repeated files beside an upgraded sender. They are still written to that release, and never read |
| Deleting the mark that a status carried for a removed channel | Done, and undone beside 0.4.1. A tester (a model) collected after the removal and restored the receiver: with either bank upgraded the file came again, where two of 0.4.1 held it. Two new gateways do not ask for it |
| Listing every uncollected batch of an ended channel to 0.4.1 as collected | Fewer lines than carrying the mark. But that release would hold them after a return though it had never stopped, and it does nothing for a sender of 0.4.1 |
| A new format of the map | Not needed: parts end in extensions, which 0.4.1 skips. Tombstones lie in the two banks' parts, so no relay sees them |
| The staff's word only in the map | The bank would wait for the operator. It is stored on the disk too. A restore loses that, as it should, which was the old objection to it |
| A group trusts its store for a whole era | Built first. All its members could be restored together, with etcd, and it would then repeat files. So an owner that has not seen the shard served since its own start erases that trust |
| A group doubts at each change of owner, like a lone gateway at each start | One rule fewer, but a failover would hold batches that the members know to be unread |

## Costs

- A sound lone gateway that restarts with unread batches of an ended session holds them. 0.4.1 handed them over, and doubled them if the disk was old.
- A sound gateway that was stopped for a removal with no statement gets `503` on empty polls until there is one. 0.4.1 asked on another session, if there was one.
- A sender hears of a collection after the end only by the receiver's statement.
- A tombstone takes about 12 bytes in three parts of the map, and a statement about 170 more.

## What is still assumed

- A disk of 0.4.1 did not record which end it saw. It is believed if it has a batch and the channel has ended only once. A backup by 0.4.0 or earlier looks the same, so its empty polls are wrong after an end with no statement. Its uncollected batches are held all the same.
- A removal by 0.4.1 has no tombstone until the operator gives `map sign` the earlier maps. Until then a disk that knows the channel is covered, and one from before it began is not.

## A return

An independent tester (a model) found that the doubt ended when the session returned, though the sender had heard of no collection while it was away. A restored receiver then repeated those batches. For a named channel that was a regression, since 0.4.1 carried its mark on another.
We had taken a handshake for proof of the collection. The sender now keeps the last batch that it had sent at the end, and tells it until a mark covers it. A receiver that has started since holds those batches, refilled ones too.
The receiver could not keep that number itself: an empty disk would have to hold every uncollected batch of any channel that had ever left.

We first kept the last *receipt*. But a receiver releases a batch before its receipt arrives, and the tester ended a channel in between. Signing is not recorded on disk, so a sender that has restarted counts all that it had accepted. If the receiver has restarted too, batches that never left are held. A sync before each signature would spare them, and slow every batch.

Three cases still repeated a batch, and each now has a test that did.

| The receiver is restored, and | Now |
|---|---|
| The sender's disk is from before the batch | A sender with no batch from after the end counts all that it takes from the receiver |
| The sender runs 0.4.1, and tells no number | The receiver sees the tombstone, and takes the sender's first position for the number |
| It runs 0.4.1 itself | It is told that the batches were collected, but only those that were signed for another of its runs. So one that never stopped holds nothing, unless the sender restarted |

The first two would hold sound batches at any later restart, for as long as the tombstone lasts, which is for ever. So the receiver's disk records that it has served without doubt since the return.
If both disks go back past a collection in a session that never left, its batches come again. That is the loss of both disks, which the promises exclude.

## Found on the way

A receiver that was restored from before a collected batch, and whose key was revoked, is forked. The sender told its unsigned collection only when not forked, and a poll of all peers passed over `awaited` only when not forked.
So the backup's batches came again. Both conditions are gone (`Channels.AnOldDiskThatARevokedKeyLeavesForkedHoldsWhatWasCollected`).

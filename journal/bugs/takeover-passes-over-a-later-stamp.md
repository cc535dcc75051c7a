# Does a takeover lose what a survivor holds?

**Seen.** Two of a tester's runs lost batches that had receipts, when the peer was wiped just after a takeover. Their records are gone, so the runs themselves were not traced.

**The sessions lose nothing.** `TakenOver` in `tests/custody/fence_test.cc` starts the survivors on a copy that is behind the lost site's, and wipes the peer at every 10 ms of their catching up, in both directions.
All that the copy held is delivered, in order. Only a batch that the lost site and the peer alone had is missing, and that is the loss of both disks.

So it is with batches and collections under way, and a power cut for the takeover: 3,000 seeds lost nothing, and CI runs 60.

**The leftovers could.** That last batch should be safe once the lost site returns. On real processes it [was not](leftovers-go-with-a-wiped-peer.md), with just the reported symptom.

**The choice of heir could.** This was found by reading. A second holder takes its stamp before the term serves, but a majority may note the record without it. If it then loses power, and the other survivor was cut off in the term before, both copies count for the older record.
The live one was preferred, and the other was given up with whatever it had confirmed. The later stamp now comes first. Nothing shows that the tester's runs met this.

**So could rot that nobody had met.** The first record of an era has one holder, so a damaged heir took itself for the last copy, and mended the other survivor's from it. Copies that would be mended from each other are now read before the choice.
That is one more reading of those stores. Survivors that have not restarted read nothing, as before.

**That was half a fix.** Its test had both holders among the survivors. With two sites, the usual pair is one holder and a follower, and a tester's flipped bit then reached all four disks, in three takeovers of three.
A restarted follower's copy is not whole, so nothing was read, and a damaged holder outranked a sound follower anyway. A lone survivor's rot spread to those that returned.

A damaged copy is now never the heir, and a lone copy is read too. Ranking it last was the other option, but a lone survivor would then still have had a shard that answers `507` for good.

The price is that the sound copy may be behind. In 17 more takeovers, every batch with a `202` that the group then denied was among the leftovers, with the right bytes. A collection was undone in two runs of five.
Both holders' copies are gone by then, so this was made a stated limit. It has [since been fixed](one-bit-condemns-a-copy.md).

`leftovers list` also deleted the last sound bytes, since a damaged store still lists its batches. A shard's report now says that it is damaged, and its leftovers stay.

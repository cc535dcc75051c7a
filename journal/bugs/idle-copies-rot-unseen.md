# Nothing read an idle copy

**Found by** reading the project's own list of limits against its promises.

**Seen.** A bit that flipped in a batch that was waiting for its peer stayed until the member restarted. With the same in a second copy and a lost disk, a `202` was lost while status showed three copies.

**Cause.** Only a request, a transfer or a mending read a copy.

**Fix.** Each member reads its own copies in turn: both journals, the names, every chunk and the vault. One that is damaged is marked so, and rule 11 does the rest. An owner gives way, and any other copy is mended.

**Not chosen.** To have the owner compare digests now and then, which takes a copy out of service while it is sound. Or to hold the store's space, as `verify` does: a reading takes hours, and a follower has no say.
So a chunk that cannot be read is looked up again in the newest records, and only the same fault three times running is damage. A false alarm would cost one mending.

**Found by its test.** When both holders learned of their damage together, neither gave way, and the sound follower was never asked. A damaged owner now makes such a follower its second holder, and then gives way to it.

**Tests.** `DamagedCopy.ThatNothingAsksForIsFoundAndMended`, and the two tests of `Damage` that begin with `AScrub`.

**Cost.** Up to 8 MiB/s of reading at each member, and the memory of one more shard's books. A small group is read every two minutes.

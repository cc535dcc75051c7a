# `leftovers list` deleted the only copy of a batch that had a receipt

**Found by** an independent tester (a model), on takeovers. The survivor had learned a batch's name, and the peer lost its disk before the bytes were fetched back. The shard then changed owner.

**Cause.** `batches_to_fetch` was counted only as a stream began. A briefed owner is not catching up, and has no stream while the peer is down, so it said 0. The command took that for "the group has the bytes".

**Fix.** An outbox counts as it takes a briefing, which is the only other way to have caught up.

**Test.** `Briefed.AnOutboxStillCountsTheBatchesThatItMustFetch`.

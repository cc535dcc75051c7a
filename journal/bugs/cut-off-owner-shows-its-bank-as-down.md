# A bank is shown as down when only one member has lost its relays

**Found by** an independent tester (a model), on the operator's tools. A shard's owner was cut off from its relays. The whole bank was shown as down for 6 to 8 s while receipts flowed, and `history` kept that row.

**Likely cause,** inferred and not traced. The relays' reports are stale: they say that the link to the bank is down after another member has taken over.

**Still open,** with no test yet.

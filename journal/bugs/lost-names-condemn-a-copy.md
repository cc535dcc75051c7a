# Lost names made a takeover give up a whole copy

**Found by** reading, as what [an earlier fix](one-bit-condemns-a-copy.md) left.

**Seen.** The best copy had lost a file of archived names, and no other survivor had it. The takeover went on from a copy that was behind, or from none. Every session of the shard lost its pending batches to the leftovers, and its last collections.

**Cause.** A store could not open without its names.

**Fix.** Only the book with the gap goes back, to before the gap, and the peer makes it good as it would an old disk.

| The book | Keeps |
|---|---|
| An inbox | Its collection, as one that was made ahead of a refill |
| An outbox | Its uncollected batches after the gap, as pending ones. Comparing chains gives them their old numbers again |

The first of those has a receipt, and gives up its bytes. So if the peer has lost it too, the session is `forked`, and nothing passes the gap unasked.
If no batch after the gap has a receipt, nothing shows that the lost ones were delivered. The later ones are then leftovers, behind an entry for the gap.

**Not chosen.** To forget all names through the gap. That needs no peer, but a repeat of a forgotten id would be delivered twice.

**Tests.** `LostNames`, which replaces `Damage.ATakeoverCanUseAStoreWhoseFileOfNamesIsLost` and begins with its check.

**Cost.** A damaged copy's names are read twice more, and an outbox's uncollected ones after the gap are in memory meanwhile.

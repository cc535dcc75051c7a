# A restored receiver served another chain's batches under their old numbers

- **Found by:** reading [the fix](checkpoint-cuts-own-retention.md) that brought in remnants.
- **Showed:** both banks went back, and gave number 2 to a new batch. The receiver was later restored from before that, and served the old batch 2 beside the present chain.
- **Cause:** with neither names nor a vault, the sender kept nothing to tell that backup from one of its own chain.
- **Fix:** an outbox keeps the time and the last number at which each of its latest 256 epochs began. A head that was signed before an epoch that began short of it was lost by both banks. The checkpoint says so, and the receiver makes no remnant.
- **Not chosen:** keeping only what the sender can vouch for. A sender that was ever wiped can vouch for nothing earlier, so a plain restore would have cost the receiver its retention.
- **Tests:** `Remnant.NorABatchOfAChainThatWasLeft` and `HasNoBatchOfARunThatBothDisksLost`. `OutlastsTheSendersRestartsAndItsLostDisk` guards the other side.
- **Cost:** up to 9 kB of journal for each outbox. That backup's collected copies from before the fork go too. Earlier releases skip both extensions, and behave as before.
- **Left:** a sender that loses its disk once more, after the fork, has no record of it, and nor has the backup. `Remnant.NorIfTheSenderHasLostItsDiskOnceMore` shows it. Both disks then look as they do in `OutlastsTheSendersRestartsAndItsLostDisk`, where the copies are promised.
- **Tried, and undone:** calling every head left behind that was signed before the sender's oldest record. That test then passes, and `OutlastsTheSendersRestartsAndItsLostDisk` fails: a bank loses its retained copies though one disk was sound at all times.
  A `503` for them would break the same promise, since nothing could ever end it.
- **Not built:** the two histories differ only on the receiver's disk before its restore. The receiver could keep the sender's records of epochs, and give them back after a wipe. That needs a new stored record and two messages, and would still fail after 256 starts.

## Closed: no number without proof

The two histories do look the same, so neither gets its copies under their numbers. Those get `410`, and the record of epochs, its stored extension and its flag on the wire are gone.
The promise that stopped the earlier attempt was about keeping the copies, and they are kept: `store salvage --set-aside` writes them to files. That now includes a left chain's, which were dropped.

| Also weighed | Against |
|---|---|
| Deleting remnants, and writing plain files as the refill skips | Stores of 0.4.1 have remnants, which must still open, so only 64 lines would go. Files would need their own room, ageing, replication and safety from power cuts, which a book has |
| Serving a copy to a reader whose `Previous-Chain` matches | That batch may be the very one at which the chains part |
| Requiring `If-Match` for a collected batch until chains are compared | Every restart with the peer down would refuse a documented read, and an ended session would for ever. Until then a disk answers for its own chain, uncollected batches too, and each answer names that chain |

The cost is HTTP access to copies that were already collected, after a restore from before the sender's oldest name that its vault cannot bridge.

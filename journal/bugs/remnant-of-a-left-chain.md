# A restored receiver served another chain's batches under their old numbers

- **Found by:** reading [the fix](checkpoint-cuts-own-retention.md) that brought in remnants.
- **Showed:** both banks went back, and gave number 2 to a new batch. The receiver was later restored from before that, and served the old batch 2 beside the present chain.
- **Cause:** with neither names nor a vault, the sender kept nothing to tell that backup from one of its own chain.
- **Fix:** an outbox keeps the time and the last number at which each of its latest 256 epochs began. A head that was signed before an epoch that began short of it was lost by both banks. The checkpoint says so, and the receiver makes no remnant.
- **Not chosen:** keeping only what the sender can vouch for. A sender that was ever wiped can vouch for nothing earlier, so a plain restore would have cost the receiver its retention.
- **Tests:** `Remnant.NorABatchOfAChainThatWasLeft` and `HasNoBatchOfARunThatBothDisksLost`. `OutlastsTheSendersRestartsAndItsLostDisk` guards the other side.
- **Cost:** up to 9 kB of journal for each outbox. That backup's collected copies from before the fork go too. Earlier releases skip both extensions, and behave as before.
- **Left:** a sender that loses its disk once more, after the fork, has no record of it, and nor has the backup. `Remnant.NorIfTheSenderHasLostItsDiskOnceMore` shows it. Both disks then look as they do in `OutlastsTheSendersRestartsAndItsLostDisk`, where the copies are promised.

# A long refill dropped a restored receiver's own batches and names

- **Found by:** a developer (a model), while working on [the checkpoint that cuts retention](checkpoint-cuts-own-retention.md).
- **Showed:** a receiver was restored from over 4,096 collected batches ago. It dropped the collected batches of its backup, whatever their age. With its vault off their names went too,
  and after the sender's disk was lost, a repeat was delivered twice.
- **Cause:** so many names are archived apart from the book until they prove true, and they then replaced it.
- **Fix:** once proved, they are copied into the book, a slice in each turn of the loop. We had feared a crash in between, but the book is then a true prefix of the chain, and the next refill goes on from it.
  Lists pass over archived names with no bytes without reading them.
- **Test:** `OldDisk.ARefillAtAReceiverWithNoVaultCostsALaterWipedSenderNoName` and `ALongRefillKeepsTheOldBatchesWhereverItIsCutShort`. On real processes, 30,000 names showed both faults before, and neither after.
- **Cost:** such a refill writes its names twice, and later batches wait for that: 0.9 s in place of 0.3 for those 30,000, in one run. A refill of an empty disk is as before.

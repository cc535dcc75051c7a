# A collection ahead of a refill counted for other batches

**Found by** reading the code, after the simulator had shown a near relation. A bank collects batches that its restored inbox has yet to get again. The sender's disk is then lost too,
and its old pending batches, or renumbered ones, take those numbers. They counted as collected, unread.

**Cause.** That collection was a bare number. The sender guarded it by numbering no *new* batch until the receiver had taken it back, which left out batches that already had numbers.

**Fix.** It is stored with a link of its chain, and stands only while the sender says that it has that link. The sender's wait is gone.

**Test.** `OldDisk.ACollectionAheadOfARefillNeverCountsForTheBatchesOfAnotherDisk`.

**Cost.** A link in the head's answer, in the position and in record 14.

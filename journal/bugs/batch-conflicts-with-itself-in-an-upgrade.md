# A batch conflicted with itself while its group was upgraded

**Found by** the history checker, in two of three full test runs. A `PUT` with properties got `409 id_conflict`, though that very request had stored the batch.

**Cause,** inferred from the record. An old owner stored the batch without its properties, and the shard then moved. The member that had taken the request passed it on again, and the new owner saw a repeat with other properties.

**A wrong guess.** We first made upgraded members refuse to pass properties to an old owner. That is right, but the member that passes the request on can be old too.

**Fix.** While a group has an old member and the channel has had no properties, a repeat of [an earlier owner's batch](repeat-that-adds-an-expiry-is-ignored.md) is not compared by its properties or its expiry. Its answer shows that the batch has none, as an old gateway's would.

**Test.** `BatchProperties.ThatAnOldOwnerMayHaveDroppedAreNoConflictOnARepeat`. No test forces that order of events on real processes.

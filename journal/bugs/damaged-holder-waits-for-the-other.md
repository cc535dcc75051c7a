# A holder with a damaged copy waits for the other holder (partly open)

- **Found by:** a developer (a model), who compared the limits page with the promises.
- **Shows:** one holder finds its copy damaged while the other is down. The shard is not served, though a majority runs and the follower's copy is sound. A damaged member is promised to hand its shards on.
- **Cause:** only the two holders are sure to have every confirmed batch, so the follower cannot take over. The damaged holder mended itself from others only once the other holder had no sound copy either, or was removed ([rule 11](../../docs/contributors/replication.md)).
- **Fix:** if the other holder is silent, and the next second holder would need a copy made from the damaged one, the holder fetches its damaged chunks from the other copies at once. Each chunk must fit the checksum in its own records, so the copy becomes what it was. Who may claim a shard is unchanged, and damage is still passed on only by the last copy.
- **Cost:** the repair reads the store twice. If the other holder returns meanwhile, the shard may wait for that to end.
- **Still open:** damage to both files of the journal, which leaves no checksums to fetch by. The follower's journal cannot stand in, since after a restart nothing shows that it has every confirmed commit. Fetching single frames by the checksums in their heads was weighed, and not built: a bad block takes the heads too.
- **Test:** `DamagedCopy.IsHandedToASoundFollowerThoughTheOtherHolderIsAway`, which passes for a batch and is expected to fail for the journal.

# A holder with a damaged copy waits for the other holder (open)

- **Found by:** a developer (a model), who compared the limits page with the promises.
- **Shows:** one holder finds its copy damaged while the other is down. The shard is not served, though a majority runs and the follower's copy is sound. A damaged member is promised to hand its shards on.
- **Cause:** only the two holders are sure to have every confirmed batch, so the follower cannot take over. The damaged holder mends itself from others only once the other holder has no sound copy either, or is removed ([rule 11](../../docs/contributors/replication.md)).
- **Tried:** nothing. The holder could fetch the damaged chunks from the follower at once, but that changes who may claim a shard, and the models would have to cover it first.
- **Test:** `DamagedCopy.IsHandedToASoundFollowerThoughTheOtherHolderIsAway`, which is expected to fail.

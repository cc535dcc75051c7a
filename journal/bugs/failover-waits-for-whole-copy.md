# Soon after one member's restart, the owner's failure costs a whole copy

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** with 300 MB of retained batches and 200 Mbit/s between members, a member restarted and the owner died 4 s later.
  Receipts resumed after 13.6 s. Nothing was lost.
- **Cause:** a restarted member's copy counts for nothing, and a shard is served only once two members hold all of it.
- **Fix:** the old copy is [mended](../mending-copies.md). It was put off in the belief that this would change rules 7 and 8. It does not.
- **Test:** `Ailing.AnOwnersFailureSoonAfterAnothersRestartWaitsForNoWholeCopy`. Its slow network was a delay, which also took 2 s from its limit of 3 for two calls to etcd.
  It now has a port of 40 Mbit/s and a limit of 1 s, and takes 7 s without the fix.

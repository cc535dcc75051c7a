# Soon after one member's restart, the owner's failure costs a whole copy (open)

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** with 300 MB of retained batches and 200 Mbit/s between members, a member restarted and the owner died 4 s later.
  Receipts resumed after 13.6 s. Nothing was lost.
- **Cause:** a restarted member's copy counts for nothing, and a shard is served only once two members hold all of it.
- **Not tried:** a copy that reuses the segments which the member already has and can verify. It changes what rules 7 and 8 and
  their model rest on, which is a large change.
- **Test:** `Ailing.AnOwnersFailureSoonAfterAnothersRestartWaitsForNoWholeCopy`, expected to fail.

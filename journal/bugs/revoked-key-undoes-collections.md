# A restored receiver gave out collected files again, if its old key was revoked

- **Found by:** an independent tester (a model), on hot folders.
- **Showed:** a machine was replaced from a backup that had every batch, but not their collection, and its key was revoked. The files came again, with no fork and no warning.
- **Cause:** the sender left out a mark that no longer counted, so the receiver took its own old one as settled.
- **Fix:** the sender then gives the bare number, as [for a departed channel](restored-disk-repeats-a-departed-channel.md). Status has a problem whose cause is `forked`, and collectors put those batches in `held/`. They are not collected unseen, since a thief may have signed that mark.
- **Not chosen:** stopping the session. The chains agree, so there would be nothing to resolve.
- **Test:** `Channels.AnOldDiskLearnsOfCollectionsThatARevokedKeySigned`.
- **Cost:** none on a sound disk. A sender of an earlier release says nothing.
- **Open:** the manual says that a refill under a revoked key stops as `forked`. Here the mark is not refilled, but the session's `forked` is false, and new batches flow. `Channels.AnOldDiskWithARevokedKeyIsForkedUntilItsBatchesAreCollectedAgain` is expected to fail.

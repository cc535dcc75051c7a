# Rot during a mending replaced the last sound bytes

**Found by** an independent tester (a model), on damaged copies.

**Seen.** All members had restarted, and the same chunk was then damaged at both holders. In 5 of 17 loaded runs the follower lost its bytes too, and a batch with a `202` was on no disk.

**Cause.** The owner verified its copy, and then read it again to compare. Rot that came between the two looked like a stale part of the follower's, which cleared it at once.
After a restart of all, the follower is mended in full just when the tester did the damage. That fits the logs, but they do not prove it.

**Fix.** The owner verifies again once the comparisons have ended, before it sends a part. The member clears nothing until a part comes.

**Wrong guesses.** That a silent donor was passed over, or one that was short of descriptors. The second was [a bug too](shortage-spoils-a-repair.md).

**Test.** `SoundFollower.KeepsBytesThatRotAtBothHoldersJustAfterTheOwnerHasReadThem`.

**Cost.** An owner reads its copy three times for a mending, not twice. Both members must run this release.

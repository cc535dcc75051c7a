# A kill of `receive` of 0.7.0 leaves up to 64 files in doubt after the upgrade

**Found by** an independent tester (a model), on collectors. Nothing is lost or doubled, and one command settles them.

**Cause.** The note of a group on the move now names the boot and the mounting. That of 0.7.0 names only the boot, so it counts as left by a loss of power.

**What stands in the way.** The old note cannot show that its volume has not failed and been mounted again since. Trusting it could print a path twice.

**Test,** expected to fail. `FilesInDoubt.AKillOfAnEarlierReleaseLeavesOnlyOneInDoubt`.

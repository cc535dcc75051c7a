# A kill in a sandbox left 64 files in doubt

**Found by** an independent tester (a model), on collectors and starts. It was in no release.

**Showed.** `receive` wrote to tmpfs, and each run had its own mount namespace. One SIGKILL left up to 64 files in doubt, where one is promised.

**Cause.** tmpfs has no entry in sysfs, so [the witness](../record-of-hand-overs.md#telling-a-kill-from-a-failed-volume) was the mount's id. That changes with each namespace, and the kill was taken for a failed volume.

**Fix.** A file system in memory cannot lose some writes and keep others. Its witness is the boot and its device number. That costs nothing.

**Still so** on overlayfs and ZFS, by reading. They can lose writes, and their device numbers are given out again, so a failed volume could pass for a kill and files would come twice.

**Test.** `CollectorVolume.AKillIsNoFailedVolumeThoughTheNextRunHasItsOwnMounts`.

**Changed test.** `APathThatSeemsUnprintedIsInDoubtOnceItsVolumeIsMountedAnew` took a second mount of one tmpfs for a new volume, which was this bug. It now mounts another.

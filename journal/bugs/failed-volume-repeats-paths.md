# A volume that failed with no reboot made `receive` print up to 64 paths twice

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** on XFS that was shut down and mounted again.
- **Cause:** unsynced changes counted as lost only if `boot_id` had changed.
- **Fix:** the note of a move names the boot and [the file system's mounting](../record-of-hand-overs.md#telling-a-kill-from-a-failed-volume).
- **Test:** `CollectorVolume.APathThatSeemsUnprintedIsInDoubtOnceItsVolumeIsMountedAnew`.
- **Cost:** where sysfs does not list the file system, as for tmpfs or an overlay, a kill and a new container leave up to 64 files in doubt. So does a kill of 0.7.0 just before the upgrade.

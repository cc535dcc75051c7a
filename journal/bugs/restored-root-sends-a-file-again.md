# A restored root sent a waiting file a second time

- **Found by:** an independent tester (a model), on the hot folders and `send`.
- **Showed:** a root was backed up with an untried file in `sending`, and restored after the gateway had forgotten that id.
- **Cause:** the disks are then exactly those of a file that was never sent, and the folders took it for one.
- **Fix:** a file that this run did not take itself is in doubt, if the gateway has forgotten any id that came after the folders' position.
- **Test:** `SendingFaults.AFileThatAnOldBackupHasAsUntriedIsHeldIfItsIdMayBeForgotten`.
- **Wrong guess:** it was first called a limit. That holds only for a file in `outbox`, which is the bank's own use of an id after its retention.
- **Cost:** an unsent file is held if it waits through a restart, and only other programs have sent on its channel for as long as ids are kept.

# A restored root sent a waiting file a second time

- **Found by:** an independent tester (a model), on the hot folders and `send`.
- **Showed:** a root was backed up with an untried file in `sending`, and restored after the gateway had forgotten that id.
- **Cause:** the disks are then exactly those of a file that was never sent, and the folders took it for one.
- **Fix:** a file that this run did not take itself is in doubt, if it may have waited for as long as ids are kept, and the gateway has forgotten one that came after the folders' position.
- **Test:** `SendingFaults.AFileThatAnOldBackupHasAsUntriedIsHeldIfItsIdMayBeForgotten`.
- **Wrong guess:** it was first called a limit. That holds only for a file in `outbox`, which is the bank's own use of an id after its retention.
- **First try:** it ignored the file's age, so a restart failed a new file at a bank that also uses `send`. Another independent tester (a model) found that. `AnUntriedFileThatIsYoungerThanTheForgottenIdsOfOtherProgramsIsSent` tests it.
- **Cost:** an outbox's page now gives `name_retention_seconds`. An unsent file is held if it waits for that long, through a restart, while other programs send on its channel.
- **Folders of 0.4.0** have no note of their files' age, so a file's own date stands in (`AnOldFileInABackupOfFoldersThatNotedNoTimeIsHeld`). A restore must keep that date.

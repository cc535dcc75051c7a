# Restored hot folders sent a file that `fork resolve` had dropped

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** a backup had a file in `sending` that was not yet tried. It was sent and read, and dropped after a fork. The restored folders sent it again.
- **Cause:** an untried file that the gateway lists as dropped was taken for one that the bank had put back.
- **Fix:** that holds only if this run took it, or an earlier one noted it. Any other goes to `failed`.
- **Test:** `SendingFaults.AndSoIsOneThatABackupBringsBackUntried`.
- **Cost:** a dropped file that is put back is in doubt if the folders restart before they can ask the gateway about it. It must then be put back once more.
- **Left open then:** a dropped file that the backup has in `outbox` was sent, since to put it there was how a bank asked for that. [A command asks now](../files-in-doubt.md#a-dropped-file-in-the-outbox).

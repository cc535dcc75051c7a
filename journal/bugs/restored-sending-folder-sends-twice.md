# A file that a backup put back in `sending` was delivered twice

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** the backup was older than the ids, and was copied over the root without its hidden folder.
- **Cause:** the hidden folder's position vouched for a file that it knew nothing of.
- **Fix:** a file with no noted checksum is in doubt if the gateway lacks it and has forgotten any id. Its date is not asked, since a plain `cp` renews that.
- **Test:** `SendingFaults.AFileThatIsRestoredToSendingWithoutThePrivateFolderIsHeld`.
- **Cost:** the loss of the hidden folder puts the files in `sending` that the gateway lacks in doubt.

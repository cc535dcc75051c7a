# A volume that was away for a second stranded files

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** they stayed in `sending/` until a restart, and later files overtook them.
- **Cause:** any failed `lstat` counted as a withdrawal, and the folder was listed only at the start.
- **Fix:** the queue is read again from the folder whenever that is another folder, a file is missing, a move has failed or the queue is empty. Only a
  listing shows a withdrawal. Any other error holds the order. Numbers go on from the highest seen.
- **Test:** `SendingFaults.FilesKeepTheirPlacesWhileTheirVolumeIsAway`, `TheFilesOfAVolumeThatComesLateGoFirst` and `AWithdrawnFileLetsTheNextGo`.
- **Cost:** after a withdrawal, the files on their way are hashed and looked up again.

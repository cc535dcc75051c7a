# A batch that did not fit filled the disk every second

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** with a batch of 400 MB and a disk of 300, about 5% of another program's writes failed.
- **Cause:** the download began whatever its length, and was tried again each second.
- **Fix:** it ends before the first write if the file system has less room than that.
- **Test:** `CollectorVolume.ABatchThatDoesNotFitIsNotWrittenAtAll`.
- **Cost:** on a file system that compresses, a batch needs room for its full size.

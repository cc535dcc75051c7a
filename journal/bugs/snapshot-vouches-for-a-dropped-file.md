# After a snapshot is restored, hot folders send a file that `fork resolve` dropped (open)

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a file was accepted, its answer was lost, and the folders stopped. Its pending bytes went bad, and `--drop-all` dropped it. The gateway was then restored
  from a live snapshot of the same run, from before the upload. The folders sent the file, which was delivered once.
- **Cause:** `Dispatcher::follow_epoch` takes a gateway whose previous epoch had the try as proof that the try came to nothing. A snapshot from the middle of that epoch says the same.
- **No fix has been tried.** The snapshot is the very disk that a crash before the upload leaves, and the peer never had the batch, so no answer can tell the two apart.
  The cautious way is to trust no previous epoch. Then a plain crash under an upload holds that file in `failed/` whenever another program sends too, and later files pass it.
- **Test:** `AnswerLost.ButNotASnapshotFromBeforeTheTryIfAForkHasDroppedTheFile`, which is expected to fail. Its gateway answers as that of `SoDoesTheNextOnTheSameDisk` does.

# After a snapshot is restored, hot folders send a file that `fork resolve` dropped (open)

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a file was accepted, its answer was lost, and the folders stopped. Its pending bytes went bad, and `--drop-all` dropped it. The gateway was then restored
  from a live snapshot of the same run, from before the upload. The folders sent the file, which was delivered once.
- **Cause:** `Dispatcher::follow_epoch` takes a gateway whose previous epoch had the try as proof that the try came to nothing. A snapshot from the middle of that epoch says the same.
- **Tried, and undone:** two builds, each run on real processes through this case and through a plain crash of the gateway under an upload.

  | Build | After the drop and the restore | After the plain crash |
  |---|---|---|
  | As released | Sent | Sent |
  | No previous epoch vouches | Sent: the drop of an unreadable batch leaves no other batch in the chain, so the chain vouches | Sent |
  | Nor does the chain | Held | Held in `failed/`, and later files pass it. So is every pending file after a lost disk. Six tests fail |

- **Why it stays:** the snapshot is the very disk that a crash before the upload leaves, and the folders were stopped throughout. The peer never had the batch, and no message
  tells it of a drop. So whatever holds this file holds those of every crash, which is worse. Only a record of each drop at the peer could tell them apart. That needs a new
  message and a new stored record at both banks, and was not built.
- **Fixed in part:** a previous epoch now vouches only to folders that have run throughout. So the file is held if any other batch has come since, as in every fork between two chains.
  It is then also held if the gateway and the folders merely restarted under an upload, while another program sends to that peer.
- **Tests:** `AnswerLost.ButNotASnapshotFromBeforeTheTryIfAForkHasDroppedTheFile` passes. `NorIfNoOtherBatchTookItsPlace` is the case that was found, and is expected to fail.

# After a snapshot was restored, hot folders sent a file that `fork resolve` dropped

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

- **Why the sender alone cannot tell:** the snapshot is the very disk that a crash before the upload leaves, and the folders were stopped throughout.
- **First fix, in part:** a previous epoch vouches only to folders that have run throughout. So the file is held if any other batch has come since, as in every fork between two chains.
  It is then also held if the gateway and the folders merely restarted under an upload, while another program sends to that peer.
- **Fix:** we had guessed that the peer could help only with a new message and a record of each drop. But it was already told of each fork, and stored that, so a count was enough.
  The sender counts forks, the position and the head answer carry the count, and each side keeps the highest. The folders store it with their tries, and hold a tried file that the
  gateway lacks if the count has changed. No crash or restart changes it, so none holds a file that it did not hold before.
- **Cost:** one extension in a record and in two messages, which 0.3.3 skips, and a field in the API. A session that never forked sends and stores nothing more.
- **Not built:** holding every tried file until `files release`, once the gateway and the folders have both restarted. A loss of power under load would then stop the session until someone came.
  Signing the head again under the new epoch needs no new field, but an empty chain has no head, and the next start would overwrite it.
- **What it rests on:** one of the two disks must have the count. None does if both go back to before the fork with no contact between, if the peer runs 0.3.3, or if the peer is lost within
  a round trip of the fork and stays away until the sender's disk has gone back. The chain is then the only evidence, as before.
- **Tests:** `AnswerLost.TheFileIsHeldOnceBothEpochsEndThoughNoOtherBatchTookItsPlace` and `ALossOfPowerUnderTheUploadHoldsNothing`. On real gateways,
  `test_folders_send_no_dropped_file_after_each_bank_in_turn_lost_the_disk_that_knew_of_it` in `tests/api/sending_test.py`.

# A long refill onto a full disk stopped every session's collections

- **Found by:** An independent tester (a model), as a lead.
- **How it showed:** In a test, a receiver was restored onto a full disk, 5,000 collected batches behind. Its store then waited for space, and answered `503` to the collections that would have made some.
- **Cause:** A refill's names went into the journal without asking for room, and took all that it sets aside for collections. So did those that an old sender learns.
- **Fix:** More than 512 names wait until the disk has room, and the inbox shows as full. The session's old batches count as collected first, so that they can give theirs.
- **Test:** `DiskFailure.ALongRefillWaitsForRoomAndDoesNotStopTheStore`, with and without a checkpoint, and `TheNamesThatAnOldSenderLearnsWaitForRoomAndDoNotStopTheStore`.
- **Cost:** That session stays `catching_up` while under 64 MiB are free, when it could take no batch anyway. Its names are in memory meanwhile.

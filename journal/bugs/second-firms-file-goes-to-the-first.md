# A file that waits for an id's second firm goes to the first, if the id returns to it (open)

- **Found by:** An independent tester (a model), on the hot folders' latest fixes. 0.3.2 does it too.
- **How it showed:** Maps that were signed from scratch gave an id to firm A, then B, then A, and the sender's gateway had an empty disk at each. A file that waited for B went to A.
- **Cause:** `follow_peer_keys` keeps both firms' keys, so that [a thief's map can be undone](waiting-files-go-to-a-newcomer.md), and `Peer-Keys` passes on any one of them.
  For the same reason `keys` does not change when the id returns.
- **Tried:** Nothing new. Keeping only the latest firm's keys was the first design, and files for the real peer then waited for good once a thief's map was undone.
  The folders see the same keys in both cases.
- **Test:** `MapFromScratch.AFileForTheSecondFirmDoesNotGoToTheFirst`, which is expected to fail. It first checks that a third firm gets nothing.

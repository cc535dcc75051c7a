# Open: a sender's old backup forks if its peer keeps no receipts

- **Found by:** A developer (a model), while fixing [the erasure by an old backup](old-backup-erases-batches.md).
- **How it showed:** The session forks though the receiver's disk is sound. Nothing is lost.
- **Cause:** The backup has unfinished batches that are older than the peer's names, and with no vault the peer has nothing to
  compare them with. What cannot be shown to agree is a fork.
- **Fix:** In part. An epoch has one chain, so a head that this bank signed in the backup's own epoch vouches for all that the backup has. That covers a snapshot
  of a gateway that ran on until its disk was lost.
- **Test:** `OldDisk.ASenderWithUncollectedBatchesGoesOnThoughItsPeerHasNoVault`. `ASenderThatWasRestartedAfterItsBackupGoesOnThoughItsPeerHasNoVault` is expected to fail.
- **Cost:** None.
- **What failed, and what is left:** Only reasoning. After a restart, to vouch for batch n, one side needs every name from n to the other's head, or the link at n. The old
  disk never had the first, and with no vault the receiver has neither: a checkpoint holds only eight links. Keeping each link is a vault by another name.
  Going on unchecked is the erasure again. A mark of descent in the epoch would not do, since two restores of one backup would share it. What is left
  is for a receiver to keep the last head of each of the sender's epochs, with a new record and a new question.
- **Weighed, and not built:** a position already names the sender's last link at each start, which is that of a backup taken while it was stopped. A receiver could keep those links, and answer the present question from them. It would have to keep one for every start, and would still fork for a snapshot.

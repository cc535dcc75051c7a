# Open: a sender's old backup forks if its peer keeps no receipts

- **Found by:** A developer (a model), while fixing [the erasure by an old backup](old-backup-erases-batches.md).
- **How it showed:** The session forks though the receiver's disk is sound. Nothing is lost.
- **Cause:** The backup has unfinished batches that are older than the peer's names, and with no vault the peer has nothing to
  compare them with. What cannot be shown to agree is a fork.
- **Fix:** None yet.
- **Test:** `OldDisk.ASenderWithUncollectedBatchesGoesOnThoughItsPeerHasNoVault`, which is expected to fail.
- **Cost:** None.
- **What failed, and what is left:** Only reasoning. To vouch for batch n, one side needs every name from n to the other's head, or the link at n. The old
  disk never had the first, and with no vault the receiver has neither: a checkpoint holds only eight links. Keeping each link is a vault by another name.
  Going on unchecked is the erasure again. So with the vault off, no fix is possible but the fork.

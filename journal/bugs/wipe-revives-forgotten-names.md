# Open: a wiped sender learns names that it had forgotten

- **Found by:** An independent tester (a model), on recovery and the store.
- **How it showed:** An id that was used again after its retention got the old receipt, and was not delivered. With other bytes it
  got `409`. It takes a sender that keeps names for longer than its peer.
- **Cause:** It came with [the fix for a peer's shorter retention](peer-setting-cuts-name-retention.md). The peer answers from
  whole volumes of its vault, and a quiet session's volume spans months.
- **Fix:** None yet.
- **Test:** `OldDisk.AWipedSenderLearnsNoNameThatItHadForgotten`, which is expected to fail.
- **Cost:** None.
- **What failed, and what is left:** That fix stays, since the bug before it delivered a repeat twice within retention. The fix
  left to try is for the vault to keep when each run was collected, so that the answer can start part way through a volume.

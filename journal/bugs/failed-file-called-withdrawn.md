# After a crash, a failed file was reported as withdrawn

- **Found by:** An independent tester (a model), by reading. The first test that cut the power under the folders then showed it.
- **How it showed:** Status warned that a duplicate in `failed` might still be delivered.
- **Cause:** A crash after its move left its checksum behind, as a removal from `sending` does.
- **Fix:** An empty note comes before the move. The checksum cannot go first, since a rewritten file would then pass for whole.
- **Test:** `PowerLoss.EachFileIsSentWholeOnceAndInOrder`.
- **Cost:** None.

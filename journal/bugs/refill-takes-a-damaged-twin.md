# A refill took another peer's damaged copy, and fetched nothing

- **Found by:** an independent tester (a model), on backups. [The fix](refill-multiplies-a-shared-file.md) that shares in a refill caused it, so no release had it.
- **Showed:** status said that the batch had two copies. Once the receiver lost its disk, it had none.
- **Cause:** the other outbox's hash was trusted, and its bytes were never read.
- **Fix:** they are read first, both before a fetch and before fetched bytes give way to them.
- **Test:** `SharedBytes.ARefillTakesNoDamagedOnes`.
- **Cost:** one read of the file for each peer.

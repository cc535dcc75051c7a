# A refill kept a shared file once for each peer

- **Found by:** an independent tester (a model), on the store.
- **Showed:** A file of 9 MB for eight peers took 45 MB of a 50 MB spool, and three of its batches were never fetched.
- **Cause:** Each outbox fetched and kept its own bytes.
- **Fix:** Before it fetches a batch, and again before it keeps one, an outbox looks for another that has the same channel, id and hash, and shares its chunks.
- **Test:** `SharedRefill.KeepsThemOnce`.
- **Cost:** Two look-ups in every outbox for each fetched batch of 16 KiB or more. Peers that answer at once may each still send the file.
- **Later:** A group shares too, unless a member runs 0.3.3, which could not read the record. The test is `SharedBytes.AGroupsRefillKeepsThemOnceToo`.

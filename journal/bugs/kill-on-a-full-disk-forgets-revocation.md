# A kill on a full disk went back to a map in which a revoked key was valid

- **Found by:** An independent tester (a model), on the store. [The first fix](restart-forgets-revocation.md) left it.
- **How it showed:** A node that took a map on a full disk, and was killed before there was room, started on the map before.
- **Cause:** Replacing a file needs new blocks.
- **Fix:** A node holds room in two spare files. If a map cannot be written, a spare gets it and changes places with the old file, so no block is freed for the filler to take. Refusing such a map would keep the revoked key valid all along.
- **Test:** `FullDiskTest.test_a_kill_loses_no_map`.
- **Cost:** Up to six files each hold twice the size of the node's view, and 64 KiB more.
- **What is left:** A view that outgrows that room, or a file system that cannot hold room, still waits for space.

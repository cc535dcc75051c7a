# A group filled room that had yet to come back

- **Found by:** An independent tester (a model), on the latest fixes to groups. Another, on clients' histories, found the stop.
- **How it showed:** Batches of 250 MB came one after another to disks of 600 MB, and other members gave `429` for batches of one byte. With three senders and a full inbox, a collection took every disk to 0 bytes, and the group stopped for good.
- **Cause:** Each owner counted the space of collected batches as room before it was removed, and wrote down to 32 MiB meanwhile. The others see only what is free, and removing needs a commit.
- **Fix:** Near the reserve of a shared disk, a batch waits until that space is back.
- **Test:** `ReturningRoom.IsAwaitedBeforeALargeBatchTakesTheReserve`. On real members, 120 of 228 small batches got `429` before. After, none did in three runs, and 2 of 153 on an overloaded machine.
- **Cost:** On such a disk a batch waits for up to a second, or for as long as its store is being verified for a new copy.

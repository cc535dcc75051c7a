# Small batches filled every disk of a group (partly open)

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** One peer sent 300 MB and two sent many batches of 2 MB, to disks of 600 MB. All reached 0 bytes, and the group stopped for good.
- **Cause:** Any number of small batches ignored the other owners' promises. An owner was up to 70 MB ahead of its copies, which nobody counted. And an idle owner's measure of another disk outlasted its memory of promises.
- **Fix:** Small batches may take 4 MiB of promised room. What copies have yet to write counts as promised. A disk with under 1 GiB free is measured twice a second.
- **Test:** `SharedDisk.ThoughABacklogOfThemIs`, `Ailing.WhatACopyHasYetToWriteIsNotTakenForFreeSpace` and `AnIdleOwnerHearsThatATightDiskHasFilledBeforeItForgetsThePromise`. Nine real runs on an overloaded machine all drained, with no member full.
- **Cost:** Near a full disk, a small upload can get `429` while another owner's promise counts twice.
- **Tried, and dropped:** Holding an owner to its slowest copy, and hashing less ahead. Neither showed a gain.
- **Still open:** Those runs still went up to 37 MiB into the reserve, and a whole new copy is not counted (`TightDisk.KeepsItsReserveWhenItsMemberReturns`). A group whose disks do all reach 0 bytes [cannot commit a collection](full-group-cannot-collect.md).

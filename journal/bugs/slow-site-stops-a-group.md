# A site that had only very slow disks stopped the group for good (partly open)

**Found by** the history checker, with `--mixed` and seed 4613.

**Seen.** One member's syncs took 770 ms, and the other member of its site was cut off. No shard had an owner for the 120 s that the run waited.

**Cause.** A second holder that applies nothing for 3 s is given up. Taking a stamp took longer than that. The next claim chose the same member, since it was in another site and had a live copy.

**Fix.** A member that was given up for a stall comes last, for as long as it is slow. The site then counts as lost, as the manual says.

**Tests.** `Stalls.NoneForGoodIfASiteIsLeftWithOneVerySlowDisk`, and `NorIfAllItsDisksAreVerySlow`, where neither counts as impaired.

**Cost.** Such a site has followers only, until a disk there is quick again.

**What an independent tester (a model) then found.** Such a member could not replace a second holder that hung, which was a regression. It now may (`Stalls.NorIfTheOtherSiteThenHasADiskThatHangs`).
On real processes, a site whose syncs all take 1 s still stopped a shard for over 36 s, as it moved to a slow member. That is open.

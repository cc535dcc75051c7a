# One member's hung or full disk stopped its group

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** with the owner's file system frozen, its shards gave no receipt until the process was stopped. With any member's
  disk filled by another program, even the follower's, every batch got `429`.
- **Cause:** heartbeats showed only that the process ran, and a store takes no more than the least of its copies has room for.
- **Fix:** heartbeats carry a member's health. One whose disk is full, or has had a job for 5 s, is treated like one that is about
  to stop, if two others are well. A full one is also told to give up its copies.
- **Test:** `Ailing.AMemberWhoseDiskHangsStandsAsideUntilItAnswers`,
  `Ailing.AMemberWhoseDiskIsFullGivesUpItsCopiesUntilItHasRoom`, and `group_simulator_ailing`.
- **Cost:** a hang stops the shards of that member for about 7 s. A disk that is only very slow causes a handover.

## A disk that was not quite full

- **Showed:** with between 64 and 128 MiB free, a member was not called full, and its group answered `429`.
- **Cause:** a backlog leaves just that much, and must not cost the third copy. Free space alone cannot tell the two apart.
- **Fix:** owners tell how many bytes of batches each store holds. A member is also full once it has had under 192 MiB for 5 s even with those counted as free.
- **Test:** `Ailing.AFollowerThatIsNotQuiteFullDoesNotLimitTheOthers`, and `Ailing.OneThatABacklogHasFilledKeepsItsCopies`.
- **Cost:** one more number for each shard in a heartbeat. A member whose copies hold over 64 MiB of names may have room once it has given
  them up, and so take and lose them again and again. The group serves in between.
- **The first fix fell short,** as an independent tester (a model) found: with a backlog it never fired. No backlog leaves under 112 MiB, so that
  now counts as full too: `Ailing.AMemberThatHasLessRoomThanABacklogNeedsKeepsNoCopies`. It then took its copies back every 7 s, so it now stays full until they would fit. From 112 to 128 MiB, with a backlog, the group answers `429` until that drains.

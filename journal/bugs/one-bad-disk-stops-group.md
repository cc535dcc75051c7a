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
- **Left:** a member with between 64 and 128 MiB free is not called full, and its group answers `429`. A backlog leaves just that
  much, and must not cost the third copy.
  `Ailing.AFollowerThatIsNotQuiteFullDoesNotLimitTheOthers` is expected to fail.

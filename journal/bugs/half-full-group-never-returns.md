# A group whose disks were over half full never came back from a restart

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** with 550 MB of backlog on disks of 1 GB, a restart of all members left the shard unserved, and its bank could not
  collect to make room. A restart of one left two copies for good.
- **Cause:** a restarted member gets a whole new copy, which was always built beside its old one.
- **Fix:** an old copy goes first if it can count for nothing: it is a follower's, or the owner already serves without that
  member. When both holders have restarted, the follower becomes the second holder, since the other holder must keep its copy
  until the term is won (rule 8).
- **Test:** `Ailing.MembersWhoseDisksAreOverHalfFullComeBackFromARestart`.
- **Cost:** one more field between members.
- **Left:** if the third member too has a stamp, as a deposed owner has until it is fed again, a restart of all still needs room
  for two copies of that shard.

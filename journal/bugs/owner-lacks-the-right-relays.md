# An owner kept a session that only another member could carry

- **Found by:** reading.
- **Showed:** members lacked equally many relays, but not the same. The owner's batches got `422`.
- **Cause:** only the numbers of relays were compared.
- **Fix:** an owner whose session has been cut off for 3 s, while another member has a relay that it lacks, says that it is a *dead end* for that shard. It comes behind the others in that shard's order, with every member that has no other relays. If all are dead ends, the usual order holds, and they try again after 30 s, twice as long each time.
- **Undone before:** such an owner went last for every shard, with the flag of one that has fewer relays. An independent tester (a model) showed that all could then stay last, so that an owner with no relay at all kept its shards.
- **Cost:** if no member can carry the session, its shard goes round the group, in the end every 10 minutes, and a `503` stands for the `422` meanwhile. Nothing is tried while a member runs an earlier release.
- **Tests:** `Stalls.NoneWhileAnotherMemberHasTheRelaysThatTheOwnerLacks` and `UnequalRelays.*`.
- **Open:** that `503` breaks the promise of a `422`. On real processes, with one relay for each of three members, it came from 43.7 to 47.2 s and from 110.9 to 114.5 s. At 4.4 and 8.6 s a new owner, which had yet to notice the cut, gave `202` for 0.6 s.
  `UnequalRelays.ARefusalStandsWhileTheyTryAgain` shows the first, and is expected to fail. No fix was tried: keeping the `422` would make it false whenever a retry succeeds.

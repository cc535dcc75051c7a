# Status counts a copy on a removed member that it no longer lists

- **Found by:** an independent tester (a model), on groups.
- **Showed:** of four members, one was removed and another died. Status left the first out, and said that every shard had three copies. Stopping it, as the manual says, left two.
- **Cause:** with only two members staying, the leaver loses its vote once both have their copies. It is still fed, since no other could take the third.
- **Fix:** an owner counts no copy on a member that is removed and has no vote. Status then says "only 2 of 3 copies" before anyone stops it. Votes and feeds are as they were.
- **Test:** `Stalls.NoCopyCountsOnAMemberThatIsNoLongerListed`.
- **Cost:** while that member still runs, the count is one too low.

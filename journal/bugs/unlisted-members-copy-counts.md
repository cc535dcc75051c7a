# Status counts a copy on a removed member that it no longer lists (open)

- **Found by:** an independent tester (a model), on groups.
- **Showed:** of four members, one was removed and another died. Status left the first out, and said that every shard had three copies. Stopping it, as the manual says, left two.
- **Cause:** with only two members staying, the leaver loses its vote once both have their copies. It is still fed, since no other could take the third.
- **Tried:** nothing yet.
- **Test:** `Stalls.NoCopyCountsOnAMemberThatIsNoLongerListed`, which is expected to fail.

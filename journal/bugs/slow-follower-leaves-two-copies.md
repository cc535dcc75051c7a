# A follower that stays too slow leaves its shard with two copies (open)

- **Found by:** an independent tester (a model), on [slow members](../slow-members.md).
- **Showed:** with a port of 10 Mbit/s under 40 Mbit/s of batches, the follower falls behind and is brought up again, over and over.
- **Why no fix is possible with three members:** a third copy needs every byte, so the bank would have to slow to that member's pace. That was the earlier bug: a slow member then costs more than a dead one, and `SlowMember.WhosePortIsSlowCostsNothingAndIsNamed` forbids it. Every batch is still on two disks, and status names the member.
- **With four or more,** another takes the copy (`Stalls.AFourthMemberTakesTheCopyOfASlowFollower`).
- **Test:** `Stalls.NoShardStaysAtTwoCopiesBehindASlowFollower`, which is expected to fail.

# Two very slow disks of three stop the sound member's shards (open)

- **Found by:** an independent tester (a model), on groups.
- **Showed:** with syncs of 0.8 s on two members, the third's shard gave no `202` for over 40 s. With all three as slow, the longest gap was 5.8 s.
- **Likely cause:** the owner gives up a second holder that stalls for 3 s, for a follower that only looks well because it makes no syncs. That one is then given up in its turn.
- **Tried:** nothing yet. It should keep the one that it has unless the other's pledges are quicker.
- **Test:** `Stalls.NoneForLongIfBothOtherMembersDisksAreVerySlow`, which is expected to fail.

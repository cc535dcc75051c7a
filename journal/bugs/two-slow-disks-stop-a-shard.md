# Two very slow disks of three stop the sound member's shards

- **Found by:** an independent tester (a model), on groups.
- **Showed:** with syncs of 0.8 s on two members, the third's shard gave no `202` for over 40 s. With all three as slow, the longest gap was 5.8 s.
- **Wrong guess:** that the owner swapped one slow second holder for the other. A trace of the test shows no change of term at all.
- **Cause:** a copy's queue of disk jobs could only grow. A shipment joins the last job if that has not begun, but the end of any job made the copy forget which that was. An owner that waits sends an empty shipment every 100 ms, so each job that ended let in a new one, and each commit added another.
- **Fix:** the copy asks its queue whether the last job has begun.
- **Test:** `Stalls.NoneForLongIfBothOtherMembersDisksAreVerySlow`.

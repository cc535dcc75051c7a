# One bad bit on one member destroyed all three copies

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** a bit was flipped in the owner's copy of a batch with a `202`. After a rolling restart, or one of all three, no
  member had it sound, and the session answered `507` for good. With the bit in the journal, all 24 shards went down.
- **Cause:** a whole copy was the owner's raw bytes, unchecked, and took the place of the member's sound one. An owner that had
  met the damage kept the shard.
- **Fix:** while it makes a whole copy, the owner also reads its store as `store check` does, and the copy is adopted only after
  that. A holder that finds damage then, on opening or in a read, gives way to the other holder, who replaces its copy. If that
  one is damaged too, the shard goes on as it is, and new copies inherit the mark, so that the members do not pass it round for
  ever.
- **Test:** `tests/group/damage_test.cc`, and `GroupTest.test_a_damaged_copy_is_replaced_by_a_sound_one` with real processes.
- **Cost:** each whole copy makes its owner read and hash the shard once more, beside the copying, and give no space back
  meanwhile.
- **Not chosen:** checking the new copy at its receiver: it could apply nothing meanwhile, and would fall off the log under load.
  Erasing a damaged copy at once: two holders could both do so.
- **Left:** nothing reads a copy that is not in use, so damage on two members can go unseen until both are needed.

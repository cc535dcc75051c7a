# The manual's steps for lost operator keys failed

- **Found by:** An independent tester (a model), on maps.
- **How it showed:** After a handover, a new key beside the old was refused, or beside a surviving one, as a second tester found. A new quorum could not `countersign` with the old file, and without it was told that a complete map was not ready.
- **Cause:** The first steps were older than handovers. `countersign` judged a start over by the keys that it replaces, and by a handover's count of signatures, which are those of two quorums.
- **Fix:** The manual and both refusals name the way: the old keys must stop counting. Taking a start over beside them would let a map ignore a handover, so the tester's script was ported to the new steps. An old file no longer judges a start over.
- **Test:** `test_a_lost_key_is_replaced_after_a_handover` and `test_a_new_quorum_starts_over_with_the_old_file`.
- **Cost:** None.
- **Checked again,** by a model that had not written the fix. The steps of 0.4.0 cannot be made safe, for two reasons.
  A map that starts over lists no handover, so the retired key, which those steps leave in `operator.pub`, would count again.
  And a node could not tell the new key from a second old one in that file, which the handover had retired too. So the original script is wrong, and still fails. The ported test fails on 0.4.0.

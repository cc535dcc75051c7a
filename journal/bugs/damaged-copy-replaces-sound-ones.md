# A damaged copy replaced both sound ones

**Seen.** `test_a_damaged_copy_is_replaced_by_a_sound_one` once got `507` in the sanitizer build on a loaded machine, although `group status` had just shown three copies.

**Cause.** Rule 11 let a damaged holder pass its copy on if the other holder was "absent", and 400 ms of silence is absence. After a restart of all, the damaged member claimed, found the damage, and heard nothing of the sound holder for a moment.
It made the follower its second holder, with the damage. The sound holder came back to a later term, and was mended from the damaged copy too. So one flipped bit and one pause lost a batch on all three disks.
On virtual time, a pause of 1 s that begins 24 ms after the restart does it.

**Fix.** A damaged holder waits for a silent one, as an empty disk does. It passes its copy on only while the other says that it has no sound one, or has been removed. That permission is worked out at each review, where it used to stay once given.
The word must come with the latest record, since an earlier heartbeat may lack the stamp. A stalled feed no longer makes the owner forget that the other has a copy.

**Cost.** With a damaged holder, a dead one and no live follower, the shard waits until the dead one is started or removed. `group status` names it.

**A second way to the same answer.** A read that was the first to meet the damage got `507`, up to 100 ms before a sound copy took over. The member that has the request now waits for the next owner, for its usual 3 s.

**A wrong guess.** That a copy was trusted unread after a restart. Only stores of over 8 MiB leave anything unread, and this one had 100 kB.

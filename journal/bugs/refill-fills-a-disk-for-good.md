# A refill that ran out of disk kept that disk full until a restart

- **Found by:** An independent tester (a model), on groups. 0.3.2 has it too.
- **How it showed:** A member with 500 MiB was down while 640 MiB arrived. On its return half-made copies took its last byte, and stayed after the bank had collected. It could not save a vote, so the loss of another member stopped the bank.
- **Cause:** Two. The removal of a copy was queued behind that copy's write, which waited for room. And an owner that stops feeding a full member releases only a copy that is whole, so nothing ended the last half-made one.
- **Fix:** A copy that is to be removed drops its queued jobs. A full member ends a half-made copy of a shard that is served without it.
- **Test:** `Refilled.AMemberGivesUpANewCopyThatHasTakenItsLastByte` needs both, and `AMemberGivesUpANewCopyThatItsOwnerHasStoppedMaking` the second. The first case now has its room back within 3 s, on tmpfs and ext4.
- **Cost:** None. A refill still begins with no look at the room, so it can fill the disk for a second or two.
- **Wrong guess:** That the first fix would do alone.

# `send --all` left out a peer, at a member that had missed a map

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** a map added a session to a bank that already sent to this one. Just after a paused member resumed, the command passed over that bank and exited with 0.
- **Cause:** the members' lists of peers were merged in all but `outbound`.
- **Fix:** that is merged too.
- **Test:** `Reports.ASessionThatTheFirstMembersOlderMapLacksIsKept`.
- **A regression:** the merge did not know whose map was newer, so a session that had just left was still listed. The next tester (a model) saw `send --all` exit with 1 in 3 of 14 tries, though every present peer had the file, and in 0 of 10 before the fix.
- **Its fix:** each list has its map's version, and the newest says where the bank may send. `Reports.ASessionThatOnlyAnotherMembersOlderMapHasIsLeftOut` now sets those versions, and merges in both orders.
- **Cost:** one more field. A member of an earlier release gives no version, so its sessions count as before: passing over a bank in silence is worse than trying one too many.

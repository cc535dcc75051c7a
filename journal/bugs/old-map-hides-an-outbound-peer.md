# `send --all` left out a peer, at a member that had missed a map (partly open)

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** a map added a session to a bank that already sent to this one. Just after a paused member resumed, the command passed over that bank and exited with 0.
- **Cause:** the members' lists of peers were merged in all but `outbound`.
- **Fix:** that is merged too.
- **Test:** `Reports.AndSoIsASessionThatTheFirstMembersOlderMapLacks`.
- **Cost:** while a member lags, a session that has just left is still listed, and sending on it fails.
- **Open:** that is a regression at members that have the new map, since the merge does not know whose map is newer. The next tester (a model) saw `send --all` exit with 1 in 3 of 14 tries, though every present peer had the file, and in 0 of 10 before the fix.
  The fix stays, since passing over a bank in silence is worse. `Reports.ButNotOneThatOnlyAnotherMembersOlderMapHas` is expected to fail. Giving each list its map's version is untried, and the test must then set those.

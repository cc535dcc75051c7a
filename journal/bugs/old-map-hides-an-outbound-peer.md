# `send --all` left out a peer, at a member that had missed a map

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** a map added a session to a bank that already sent to this one. Just after a paused member resumed, the command passed over that bank and exited with 0.
- **Cause:** the members' lists of peers were merged in all but `outbound`.
- **Fix:** that is merged too.
- **Test:** `Reports.AndSoIsASessionThatTheFirstMembersOlderMapLacks`.
- **Cost:** while a member lags, a session that has just left is still listed, and sending on it fails.

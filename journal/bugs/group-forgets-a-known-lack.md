# `group create` turned a known lack into "nothing newer"

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** a lone gateway lost its disk while a channel left the map, and rightly gave `503` to a poll of all channels. As a group it gave an empty list.
- **Cause:** only a lone gateway heeded [the sender's list](old-disk-hides-removed-session.md#asking-the-sender), since members can tell an old disk among themselves. But a group can begin with one.
- **Fix:** an owner heeds it too. It briefs no successor about that peer, so the next must also hear from the sender.
- **Test:** `Channels.AndSoItDoesToAGroupWhoseNextOwnerMustHearItToo`.
- **Cost:** none while the store lacks nothing.
- **Left:** a group has no such word about a whole session that has left. That is the known issue of a poll that does not name the bank.

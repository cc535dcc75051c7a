# Receipts took over the promised 2 s to resume (partly open)

**Found by** independent testers (models), on groups and sites, and by the history checker. The tests are in `Stalls`.

| When | Cause | Fix | Test |
|---|---|---|---|
| A holder's disk hangs, or turns slow | A disk counted as slow only after 2.6 s. A hung owner then never finished yielding, so the other holder waited 1.5 s more | A disk *falters* once one write of the pledges has taken 750 ms, and four times the others'. Its shards move, and the other holder claims at once. On real processes a receipt now takes 1.3 to 1.5 s | `NoneOverTwoSecondsIfTheOwnersDiskHangs`, `NoneOverTwoSecondsIfEitherHoldersDiskHangsOrTurnsSlow` |
| etcd loses a request, as when its leader goes | The claim waited 1.5 s for it | It asks again every 400 ms, and the first answer counts | `NoneOverTwoSecondsIfTheRegisterHangsForAMomentAsASiteIsLost` |
| A member fails during `group remove` | With under three members staying, the one that was leaving lost its vote at once, though it had the only other copy | It keeps it until those that stay have theirs | `NoneOverTwoSecondsIfAMemberFailsWhileAnotherIsBeingRemoved` |

**Cost.** One disk's hiccup of a second moves its shards, and they come back after a calm. So that move cuts no large upload, and is not reported.

## Still open

| When | Why 2 s cannot be met | Test |
|---|---|---|
| An owner loses its links to the relays | A link is silent after 0.8 s, and an idle one is asked only every 0.5 s. Members so notice a relay's own failure up to a second apart, and an owner must wait that out too, or every shard would move whenever relays fail. The wait is 3 s, and 1 s would still be too long | `NoneOverTwoSecondsIfTheOwnerLosesItsLinks` |
| A holder fails while the follower is far behind | Nothing is confirmed until a second disk has all that came before it. The alternative is to hold every batch to the follower's pace | `NoneOverTwoSecondsIfAHolderFailsWhileTheFollowerHasABacklog` |
| An owner's disk hangs under a large upload | At 1 s a hiccup looks the same, and an upload that each hiccup cut might never end. The shard moves once the disk counts as slow | `NoneOverTwoSecondsIfTheOwnersDiskHangsUnderALargeUpload` |
| etcd has no leader for over a second as a site is lost | An unplanned claim needs it. `set-up-group` has it elect one within 0.5 s, but its own default takes 1 to 2 s | `NoneOverTwoSecondsIfTheRegisterIsSlowToElectAsASiteIsLost` |

# A member that was paused for seconds usually got a whole new copy

- **Found by:** `Group.AShortAbsenceCostsNoWholeCopy`, which failed after an unrelated change. It had passed by the luck of its
  seed: 59 of 80 pauses over 40 seeds cost a copy.
- **Cause:** the owner forgets the holding of a member that falls silent, and any message, not only a heartbeat, brought it back.
  And a feed that went on from a stale place, and broke, let the log be trimmed.
- **Fix:** only a heartbeat brings a member back, and the log is kept for any feed that is not making a whole copy.
- **Test:** `PausedMember.GoesOnFromTheLogWhicheverOfItsMessagesComesFirst`.
- **Cost:** none.

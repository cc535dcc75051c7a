# `group add` succeeded at a member with an earlier group's disk

- **Found by:** An independent tester (a model), on groups. 0.3.2 has it too.
- **How it showed:** The command exited with 0, and the group never listed the new member.
- **Cause:** [Only an empty member](group-add-stops-at-an-empty-member.md) passed the request on. This one changed the earlier group's list.
- **Fix:** A member that has heard another group, and hears no majority of its own, answers `503 catching_up` too.
- **Test:** `EarlierGroup.ALeftoverMemberTakesNoChangeThatTheNewGroupWouldNeverHearOf`. In the first case the command now goes on to the next member.
- **Cost:** A sound member that has lost its majority takes no change either, until such a disk is emptied or the majority is back. Members that are a majority of the earlier group still answer for that.

# Backlogs that met at one member starved its other peers

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** Two peers that did not collect each filled four fifths of the spool at their own owners. After a move, a healthy peer at the same member got `429` for everything. So it was with names.
- **Cause:** Each member hands out the whole of each limit, so the sum after a move can be over it.
- **Fix:** In a group, each session may always use an equal part of a fifth of a member's limit.
- **Test:** `Commons.BacklogsThatMeetAtOneMemberDoNotStarveItsOtherPeers`.
- **Cost:** A member can hold a fifth more than the limit. The disk's own limits still apply.
- **Rejected:** One limit for the whole group. A group that holds more than that today would refuse every batch after its upgrade, for a week in the case of names.

# A node that missed the undoing of a thief's map stayed on it

- **Found by:** An independent tester (a model), on the undoing of a thief's map.
- **How it showed:** The thief had added a bank, and the operator's second map since then gave its place to another. The node refused that for good.
- **Cause:** A map that takes over could drop the thief's places, but not fill them.
- **Fix:** It may fill them, if no node moves, and the role restarts. Two maps in turn could always do as much.
- **Test:** `test_nodes_go_on_when_a_thiefs_map_is_undone_and_another_bank_gets_the_added_place` and `QuorumTest.UndoingAThiefsMapMovesNoNode`.
- **What is left:** A node of the thief's that the operator later enrols in another place looks like a map signed with no `--previous`, which would mix up the stores' peers. That is still refused.

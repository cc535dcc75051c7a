# A stale draft of a group took the place of a lone store

- **Found by:** A lead from a reading of the code (by a model), which a developer (a model) then reproduced.
- **How it showed:** A gateway died in `group create` with its draft whole, and went on alone. When its store was later removed, to
  start again on an empty one, the old draft became the group's folder, and the lone gateway would not start. Until then the draft also kept a second copy of the store.
- **Cause:** A whole draft with no lone store beside it is taken for a crash between two renames, and only the next `group create` removed one.
- **Fix:** A lone gateway removes any draft as it starts, once it has the store's lock.
- **Test:** `test_a_draft_that_a_kill_left_behind_is_never_taken_once_the_store_has_gone_on` in `tests/operations/founding_test.py`.
- **Cost:** None.

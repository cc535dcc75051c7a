# `group add` stopped at an empty member

- **Found by:** An independent tester (a model), on [the fix that has such a member refuse](earlier-group-in-etcd.md).
- **How it showed:** A new machine was first in `RELAYMESH_GATEWAY`. The command that would give the group its address failed with `409` each time.
- **Cause:** Every failed change was a `409`, after which a client asks no other member.
- **Fix:** A member that has no list of members answers `503 catching_up`.
- **Test:** `test_a_change_of_members_passes_over_one_that_is_empty`.
- **Cost:** None.

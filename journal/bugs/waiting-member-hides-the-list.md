# `map publish --wait` said that every node had the map, though a member lacked it

**Found by** an independent tester (a model), on groups. Member 3 was dead, and its replacement was waiting for `group add`.

**Cause.** The coordinator took a group's list from whichever member reported last, and one that has yet to join has none.

**Fix.** Such a member's word on the group gives way to that of any other.

**Test.** `tests/cases/history_test.py`.

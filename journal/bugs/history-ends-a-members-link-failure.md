# `history` ended a member's link failure that lasted

**Found by** an independent tester (a model), on the history. After 30 s the row said that the link had returned.

**Cause.** A link was kept as `failing` only until its fault became `down`, and as `down` only if both ends said so. A relay that reaches another member never does.

**Fix.** A link that a group reports as down, and the relay does not, stays `failing`.

**Test.** `tests/cases/history_test.py`.

# `send --wait 0` failed for a stored batch of a session that had left the map

- **Found by:** an independent tester (a model), as a lead from reading [an earlier fix](send-ignores-failed-fork-query.md), which caused it. No release has it.
- **Showed:** after the gateway's restart, `send` exited with 1 and `503 catching_up`, though the gateway gave the receipt.
- **Cause:** it takes two looks to tell that a gateway stays catching up, and the wait had run out after the first.
- **Fix:** the second look is always made.
- **Test:** `test_a_session_that_has_left_the_map_gives_its_receipt_with_no_wait` in `tests/api/sending_test.py`.
- **Cost:** half a second beyond `--wait`, once for each group of receipts.

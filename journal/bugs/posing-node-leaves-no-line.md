# A wrong token left no audit line if it came with `Relaymesh-Keys`

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** A coordinator answered `401`, and logged nothing. So guesses at its tokens left no trace.
- **Cause:** The way in for nodes wrote its own refusals.
- **Fix:** Both ways refuse a token or certificate through `Access::turn_away`, which keeps to one line a second.
- **Test:** `test_a_caller_who_poses_as_a_node_with_a_wrong_token_is_in_the_audit_log`.

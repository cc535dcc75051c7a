# `audit verify` failed a sound log after a rotation that came over the links

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** "The audit log is not as it was written", at a gateway that could not reach the coordinator.
- **Cause:** The gateway signs by `keys.map`, and the command read only `map`.
- **Fix:** It takes `keys.map` if that verifies and follows `map`.
- **Test:** `test_a_key_that_came_over_the_links_is_vouched_for`.

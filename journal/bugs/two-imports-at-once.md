# Two imports at once left a key on a token unreadable

- **Found by:** An independent tester (a model), on certificates and tokens.
- **How it showed:** One `key import` succeeded, and every later use failed with "has several keys of that name".
- **Cause:** Each made an AES key of that name, and the loser left its own behind.
- **Fix:** Unwrapping tries each AES key of the name, which also mends the tokens that are in that state. The loser cannot delete its key, since the winner may have used it. A `key new` that loses the same race for a signing key removes its pair.
- **Test:** `test_a_wrapped_key_outlives_the_aes_keys_of_commands_that_lost_a_race`.
- **Cost:** None.

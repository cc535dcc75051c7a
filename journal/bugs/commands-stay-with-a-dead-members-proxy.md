# The commands never left a dead member whose proxy answered 502

- **Found by:** an independent tester (a model), on outcomes and clients.
- **Showed:** with an nginx before each member, the bank neither sent nor received until that member returned.
- **Cause:** only `503` and `504` counted as no answer.
- **Fix:** so does any error of a proxy's own, except `501`.
- **Test:** `test_a_command_goes_on_from_a_dead_members_proxy_to_the_next_member`.
- **Cost:** none.

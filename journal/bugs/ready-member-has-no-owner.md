# A member that was ready again still answered `503 no_owner`

- **Found by:** Reading, for answers that tests of groups could meet by chance.
- **How it showed:** After a cut healed, the first request after a `200` from `/readyz` was refused at once, in 8 tries of 8.
- **Cause:** The router learnt that a majority was heard only at its next check, up to 100 ms later.
- **Fix:** A member that was cut off looks again for each request.
- **Test:** `test_a_member_that_is_ready_again_after_a_cut_refuses_no_request` failed in 5 of 7 runs before, and in none of 56 after.
- **Cost:** None.

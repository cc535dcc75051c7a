# A standby session paid for its full plan long after a restart

- **Found by:** an independent tester (a model), on routes. After three restarts of its relay it paid 1.7 times the optimum for 40 s.
- **Cause:** Its time on the full plan began at 10 s, and doubled with each trouble. The bill must settle within 5 s.
- **Fix:** That time is 4 s, and does not grow.
- **Cost:** A relay that fails off and on can cause a resend more often, as long as blame leaves it on the session's one route.
- **Test:** `test_the_bill_of_a_standby_session_settles_soon_after_each_restart_of_its_relay`.

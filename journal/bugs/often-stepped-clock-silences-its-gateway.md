# A clock that has stepped often silences its gateway (open)

- **Found by:** an independent tester (a model), on takeovers.
- **How it showed:** The receiver's clock stepped by 10 s 1,300 times, and was then set back an hour. Nothing more was delivered, and a restart of that gateway did not help. After 20 steps, delivery went on.
- **Cause, from reading the code:** Each step begins a new boot. `ReplayGuard` never ages boots out. Once it holds 1,024, it refuses for a plan's lifetime every new boot whose time is before that of the last one that it evicted.
- **Fix:** None was tried.
- **Test:** `test_a_clock_that_has_stepped_often_can_be_set_back`, expected to fail. It passes with 20 steps.

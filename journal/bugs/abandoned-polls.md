# Long polls stayed after their clients had gone

**Found by** an independent tester (a model), on other systems' bug reports.

**How it showed.** After 3,600 closed polls, one batch of 3 MB made the gateway read 1,053 MB. After 100,000, a new
request's `wait` was ignored.

**Cause.** A waiter stayed until its deadline, and nothing told it that the connection had closed.

**Fix.** A wait may have a caller, whose leaving ends it as the deadline would. Reads, receipts, submissions and the
poll of all peers have one, also across a group's members.

**Test.** `tests/custody/waiting_test.cc`, and `tests/api/collecting_test.py`:
`test_a_long_poll_ends_when_its_client_goes`.

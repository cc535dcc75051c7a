# `fork list` denied a fork after a restart

**Found by** an independent tester (a model), on client histories under faults. With the peer down it said "not forked", and `resolve` got `400`.

**Cause.** Neither asked whether the chains had been compared since the start. Both now answer `503` until then.

**Test.** `tests/api/forks_test.py`.

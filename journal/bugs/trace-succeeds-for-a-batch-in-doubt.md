# `trace` exited with 0 for a batch in doubt

**Found by** an independent tester (a model), on expiry and withdrawals. Its help promised 1.

**Cause.** Only a fork or a drop made the gateway refuse the trace, and the command failed only on a refusal.

**Fix.** The command prints what it found, and then fails if the latest batch is in doubt. The API's answer is unchanged.

**Test.** `test_trace_fails_for_a_batch_in_doubt`.

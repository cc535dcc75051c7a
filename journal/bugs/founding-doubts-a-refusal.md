# A plain refusal became `504 in_doubt` while a group was founded

**Found by** `history_founding`, which failed once with `no_stop`.

**Cause.** A batch was waiting for a predecessor that never came, when its store was closed for a new term. The request was repeated and refused with `412`.
The router turned every refusal after a lost try into `504`, since that try might have had its effect.

**Fix.** `412`, `422` and `409 id_conflict` are given only for a batch that the store does not hold. They now pass if every earlier try ended with its store being closed.
A try whose owner merely went out of reach could still land later, and keeps the doubt.

**Test.** `FoundingTest.test_a_batch_that_waits_in_vain_for_its_predecessor_is_refused_and_not_in_doubt`.

# `trace` told a limited token about other channels

**Found by** an independent tester (a model), on access. A token for `cards` got the id, number and time of a batch in `payroll`. A token for the unnamed channel got the whole record, since a trace with no channel means all.

**Cause.** The reach was checked against the channel that the request names, and the handler then searched every channel.

**Fix.** A call knows whether its token keeps to one channel, and a trace then searches only that. `404 unknown_channel` no longer lists the others to it. A member tells the owner so in a header, since only the member that was asked knows the token.

**Left.** An owner that still runs 0.7.0 ignores the header.

A second tester found that a refusal for a limit left no line in the audit log unless its route had an action. It now has an `ask` line.

**Tests.** `ReachTest`, and `AccessTest.test_the_audit_log_has_each_request_beyond_a_tokens_limit_once`.

# `body=spooled` shared damaged bytes, and passed its session's share

- **Found by:** independent testers (models), reading the store and the API.
- **Showed:** a batch got `202` on bytes that had rotted, so a second session would fork. And a peer that was down could hold 85% of the spool, where four fifths are promised.
- **Cause:** sharing took the other outbox's record on trust, and asked for room for 0 bytes.
- **Fix:** the bytes are read first, and damage gets the `410` that asks for an upload. They count against the session's share, and not against the spool's total.
- **Tests:** `SharedBytes.DamagedOnesAreNotShared` and `DoNotTakeAPeerThatIsDownPastItsShare`.
- **Cost:** a file for many peers is read twice for each, where it was read once, and each answer waits for the first read.

An independent tester (a model), on client histories, also got a `202` that gave such a batch 0 bytes, from a gateway that was displaced during the wait. That answer repeats the request's length, and now leaves it out here. The test is `test_a_shared_batch_is_not_called_empty_by_a_gateway_that_stops`.

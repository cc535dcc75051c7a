# Withdrawals and an expired file held up later payments

**Found by** an independent tester (a model), on expiry and withdrawals. Each withdrawal of a large file doubled the channel's rest, up to 8 s. A large file that expired on its way was sent to its end. Payments behind either expired.

**Cause.** A stream that is ended on purpose shared the back-off of one that fails. Nothing looked at an expiry once the batch was begun.

**Fix.** `SendChannel::reopen` ends a stream with the shortest rest. Each tick, the sender reopens if the batch that is part way has expired. Only that batch counts, or a steady load of late ones would leave no stream long enough to deliver any.

**Tests.** `test_withdrawals_hold_up_no_later_payment`, `test_a_file_that_expires_on_its_way_holds_up_no_later_payment` and `Stopping.ALargeBatchThatExpiresOnItsWayIsNotSentToItsEnd`.

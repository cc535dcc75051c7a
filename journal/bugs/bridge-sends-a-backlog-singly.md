# A bridge sends a backlog with expiries singly

**Found by** an independent tester (a model), on the JMS bridge. It is open, and 0.7.0 did not have it.

**Showed.** 6,000 waiting messages of a stoppable channel took 20 s, against 3.5 s. Of 12,000 with a life of 25 s, 225 expired.

**Cause.** A broker forgets what it has delivered, so the whole backlog counts as tried before. If such a batch expires it must be in doubt and not void, and the gateway takes `Batch-Sent-Before` only on a request for one batch.

**Not built.** The gateway could take that header in a list. Leaving it out would be fast, but could call a payment void that the peer has read.

**Test.** `test_a_backlog_with_expiries_goes_in_lists`, marked as expected to fail.

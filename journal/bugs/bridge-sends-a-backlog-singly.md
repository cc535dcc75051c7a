# A bridge sent a backlog with expiries singly

**Found by** an independent tester (a model), on the JMS bridge. 0.7.0 did not have it.

**Showed.** 6,000 waiting messages of a stoppable channel took 20 s, against 3.5 s. Of 12,000 with a life of 25 s, 225 expired.

**Cause.** A broker forgets what it has delivered, so the whole backlog counts as tried before. If such a batch expires it must be in doubt and not void, and the gateway took `Batch-Sent-Before` only on a request for one batch.

**Fix.** A part may have that header, and the Java client gives it there. No change of the client alone would do: without the header, a payment that the peer has read could be called void.

**Cost.** A gateway of 0.7.0 refuses such a list whole, with no effect. The client then sends it singly, so each list is uploaded once in vain.

**Tests.** `test_a_backlog_with_expiries_goes_in_lists`, `test_a_batch_that_lost_disks_may_have_had_is_in_doubt_and_not_void` and the one after it. The second also passed once on the real 0.7.0.

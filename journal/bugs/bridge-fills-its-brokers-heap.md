# A bridge that waited for room filled its broker's heap

**Found by** an independent tester (a model), on the JMS bridge. It was in no release.

**Showed.** With a full queue and batches of 50 MB, a broker with 512 MB of heap ran out of memory after six tries.

**Cause.** Each send timed out and was repeated. ActiveMQ keeps every send that it has put aside until there is room, outside its limits, even after the connection has closed.

**Fix.** The timeout is there for a transaction that waits for itself. Its first message cannot, so that one now waits with no limit, and the growing timeout is gone. A later message that times out shrinks the transaction, so the copies are few.

**Cost.** The bridge logs nothing while it waits, as in 0.7.0. The broker does.

**Test.** `test_a_full_queue_is_sent_one_copy_of_the_batch_that_waits`.

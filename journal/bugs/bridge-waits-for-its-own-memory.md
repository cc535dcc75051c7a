# The JMS bridge hung on a backlog, and could block its whole broker

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** an `in` bridge hung on 2 MB for a queue of 1 MB. An `out` bridge that set aside expired files of 1 MB deadlocked a default broker.
- **Cause:** what a transaction has sent takes the broker's memory until the commit, and a send with no room waited for ever. Messages that were set aside did not count towards a round's bytes.
- **Fix:** a send gets 2 s. The bridge then undoes the transaction, and allows the next half as much. Every message of a round counts.
- **Test:** `test_a_backlog_passes_a_broker_that_refuses_what_has_no_room` and `test_a_backlog_larger_than_the_brokers_memory_is_set_aside`, and the test of the lost payments.
- **Cost:** 3 s for each halving, and up to 3 s a minute while a backlog meets the limit, since the bridge tries for more.

# A spare JMS bridge sent later messages first

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** at an orderly restart of the broker, messages overtook 1,100 earlier ones.
- **Cause:** a stopping ActiveMQ makes the spare the exclusive consumer, but does not give it what the first one held.
- **Fix:** a spare does not consume. A client id is the lock, as [the design](../bridge-and-broker.md) explains.
- **Test:** `test_a_broker_that_is_stopping_gives_a_spare_nothing`.
- **Cost:** a takeover takes up to 1 s more, and the broker logs each of a spare's tries.
- **Wrong guess:** that a round trip before each round would do. It would mend this case, but not a death between an acknowledgement and its commit.

# The JMS bridge collected payments that never reached the queue

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** with `jms.producerWindowSize` in the URL and a queue's `memoryLimit`, 61 of 400 were lost, and nothing was logged.
- **Cause:** sends in a transaction are asynchronous. With a window, ActiveMQ puts a send to a full queue aside, takes the commit, and then drops the send.
- **Fix:** the bridge makes every send synchronous, whatever the URL says.
- **Test:** `test_a_full_queue_loses_nothing_whatever_the_url_says_of_sends`, which had 339 of 600 on 0.7.0.
- **Cost:** a round trip to the broker for each message. The rates are in [the design](../bridge-and-broker.md).

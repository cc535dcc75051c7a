# The JMS bridge sent a dropped payment again after its broker's restart

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** after a fork that dropped over 2,048 batches, a lost disk and a restart of the broker, the payment crossed twice.
- **Cause:** only messages with `JMSRedelivered` were marked as tried, and ActiveMQ keeps that flag in memory.
- **Fix:** every message that was in the queue when the bridge connected counts as tried, by the broker's own clock.
- **Test:** `test_a_message_that_the_broker_calls_new_is_held_and_later_ones_are_not`.
- **Cost:** for the seven days in which a gateway lacks its list of drops, a bridge that connects to a backlog asks the staff.
- **Wrong guess:** to mark every message. All new traffic would then have waited for the staff in those seven days.

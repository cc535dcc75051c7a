# One text that ActiveMQ could not decode stopped a queue for ever

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** a text over STOMP with a character beyond U+FFFF, or in Latin-1, made the `out` bridge reconnect once a second.
- **Cause:** `getText` throws a `JMSException` for it, which the bridge took for a lost connection.
- **Fix:** any failure to read a message sets it aside, with its bytes as they are. That is in the transaction, so it has no effect if the connection was the cause.
- **Test:** `test_a_text_that_cannot_be_decoded_is_set_aside_and_no_property_is_dropped`.
- **Cost:** none. Such a text does not cross.

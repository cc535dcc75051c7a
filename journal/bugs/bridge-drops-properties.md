# The JMS bridge dropped properties, and passed on some that steer STOMP

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge. The second was a lead from reading, which ActiveMQ's `FrameTranslator` confirmed.
- **Showed:** `JMSXGroupSeq` and every other `JMS*` or `AMQ_*` property arrived under no name. A peer's `content-length` would replace that header in a STOMP consumer's frame.
- **Cause:** one pattern served for what to rename at the receiver and for what to leave out at the sender, and knew nothing of STOMP.
- **Fix:** only the properties of one delivery are left out. `content-length`, `message-id` and `transformation` get the prefix too.
- **Test:** `test_a_text_that_cannot_be_decoded_is_set_aside_and_no_property_is_dropped` and `test_unfit_messages_are_set_aside_and_a_peer_cannot_steer_the_broker`.
- **Cost:** those properties now count towards the 4 KiB.

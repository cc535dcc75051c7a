# A `failover:` URL reordered a backlog, and kept a spare from taking over

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** resets of the line let blocks of 1,000 messages overtake. An `in` bridge that was cut off kept its lease for ever. Some `jms.*` options reordered too, as the manual warned.
- **Cause:** that transport carries a transaction over to the next connection, which extends the prefetch, and it blocks a commit until the broker is back. Those options extend the prefetch as well.
- **Fix:** the bridge reads the list, and connects to one broker at a time. It turns those options off. A spare has the holder's name, so it gets the lease as soon as it has the position.
- **Test:** `test_a_failover_list_leads_to_the_broker_that_answers_and_a_spare_takes_over`, `test_no_option_of_the_url_lets_a_bridge_hold_more_than_the_next_can` and `StrainedCrossingTest`.
- **Cost:** a second's pause after each break. A list that the brokers update is not followed.

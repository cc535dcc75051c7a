# The JMS bridge delivered again what the hot folders had handed over

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** the bridge was stopped, the hot folders handed over three files, and the bridge then delivered all three.
- **Cause:** each bridge had a name of its own, so one with a position had to take every other collector for a spare, and ignored `others_through`.
- **Fix:** the position holds the collector's name and its stamps, and a bridge takes the position before the lease. Any other name or stamp is then a real doubt. That also holds a batch which was delivered and not collected before the broker was restored.
- **Test:** `test_what_another_collector_has_had_is_held_and_the_answer_covers_no_more`, `test_a_claim_that_a_restored_broker_has_forgotten_is_held` and `test_a_position_of_0_7_0_goes_on_though_its_bridge_died_after_a_claim`.
- **Cost:** one more commit in each round, for the stamp.

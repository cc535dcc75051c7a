# The JMS bridge delivered a void payment if its queue had an option

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** with `queue = payments?consumer.exclusive=true`, a payment that both banks had signed as void crossed under a new id.
- **Cause:** `.failed` was appended to the option's value, so the failed queue was the queue itself.
- **Fix:** names are parsed. Harmless options are left out. Other options, lists, wildcards and a failed queue that is the queue are refused at the start.
- **Test:** `test_a_queues_option_does_not_make_it_its_own_failed_queue` and `test_what_cannot_be_made_safe_is_refused_at_the_start`.
- **Cost:** none.

# `--again` doubled payments that nobody had decided about

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** an `out` bridge named one of three messages in doubt, and `--again` sent the other two. An `in` bridge that had run with `--again` delivered again, unasked, after a second restore of its broker.
- **Cause:** the option was a flag that stayed until some later round cleared it. And `Outbox.send` named only the doubts of its first request.
- **Fix:** a run without the option saves what it names in the broker, and the option answers just that, once. `send` names all the doubts of its list.
- **Test:** `test_an_answer_covers_only_the_messages_that_were_named`, `test_an_answer_does_not_cover_a_second_restore_even_if_the_option_stays` and `test_a_fork_stops_both_ends_and_what_it_dropped_is_not_sent_again`.
- **Cost:** the staff need two runs for each 1,000 messages in doubt, and must stop the spares. An `out` bridge needs one more queue when it asks.
- **Wrong guess:** that a run with the option could save its own question. A supervisor would then restart it with the option, and so answer.

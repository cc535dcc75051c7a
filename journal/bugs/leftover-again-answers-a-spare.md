# An option that was left on answered a spare's question

**Found by** an independent tester (a model), on the JMS bridge. 0.7.0 had no guard at all.

**Showed.** `--again` stayed on a supervisor's command line. After a restore of the broker, the spare saved a question and exited, and the supervisor's restart of the first bridge answered it. Two payments were doubled with no decision.

**Cause.** The option lapsed only if its process had stood by, and the spare was gone by then.

**Fix.** A question is saved with the `name` of the bridge that put it, and only that name can answer, in both directions. A bridge whose command line has the option puts none.

**Cost.** A bridge whose host changes its name between runs needs `name` set. Two bridges that are given one name, or one settings file on one host, can still answer each other.

**Not built.** Barring a bridge that has stood by from asking fails once its own supervisor restarts it.

**Tests.** `test_an_option_that_was_left_on_does_not_answer_a_spares_question` and `test_only_the_bridge_that_asked_can_answer`.

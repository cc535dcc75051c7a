# `infeasible` came late, and batches crossed the broken cut

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** A refusal took up to 21 s after an earlier pause, and over 30 s beside a flooding relay. It outlasted a heal
  by 6 s, and an idle session sent across a broken cut.
- **Cause.** Lateness anywhere made every silence need a long proof, and TCP backed off.
- **Fix.** Already fixed by the work on 0.3.0, wherever a link's end sees the outage. Two parts are open. Relays that acknowledge
  and then drop take about 5 s to prove, though batches are held sooner. A gateway with many idle sessions checks each only in its
  turn.
- **Test.** `tests/protocol/standing_test.cc`, and the first three tests in `tests/protocol/hard_times_test.cc`, of which
  `NorDoRelaysThatAcknowledgeAndDrop` is expected to fail. `AnIdleSessionAmongManyLearnsOfABrokenCutInTime` is too.
- **What was tried.** Nothing more. A link that acknowledges may only have a backlog, so a quicker proof would refuse feasible
  sessions.

# `infeasible` came late, and batches crossed the broken cut

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** A refusal took up to 21 s after an earlier pause, and over 30 s beside a flooding relay. It outlasted a heal
  by 6 s, and an idle session sent across a broken cut.
- **Cause.** Lateness anywhere made every silence need a long proof, and TCP backed off.
- **Fix.** The work on 0.3.0 fixed it wherever a link's end sees the outage. A gateway with many idle sessions checks each only in its
  turn, so a session whose last check is over 3 s old now traces its routes before it sends.
- **Test.** `tests/protocol/standing_test.cc`, `tests/protocol/many_peers_test.cc`, and the tests of refusals in
  `tests/protocol/hard_times_test.cc`.
- **Cost.** Such a first batch waits one round trip, or under a second if a relay on those routes has failed unseen. On quiet `close`, on virtual
  time, p99 went from 245 to 460 ms, and the bill from 1.0433 to 1.0434 of the optimum.
- **Wrong guess.** At first it waited 1.5 s whenever no round passed, and after a handshake too. An attacker who moves spoils every round, and 12
  of 300 such seeds then stalled for over 1.5 s, where none had for over 1 s.

The two random maps on real processes that had been late by seconds, seeds 1012 and 1024, each passed one run after [the later fixes](accepted-without-a-check.md). Their cause was not traced.

Two cases were left in which batches were held, but had been accepted: see [the next fix](accepted-across-a-broken-cut.md). In both, the state itself is still late.

**An idle session's status** (`ManyPeers.AnIdleSessionLearnsOfABrokenCutInTime`, expected to fail). A relay that goes silent shows only to traffic, and the
proof takes about 2 s. So a state that is right within 3 s needs a trace of every idle session each second, at a cost that grows with the
peers and not with the payload.
With 40 peers that is 20 times the checks of today, in a mesh that may carry nothing. Keepalives often enough to stand in for them would be seven times as many, on each of the 5,000 links of `close`, and would miss a relay that drops. Neither was built.
We tried checking every idle session each 2 s. That passes the test, and takes an idle hub of 299 peers from 2.4 to 36.7 GB a day on virtual time. Sparse sessions would pay for it out of the promised 15%, so it was not kept.

**Relays that acknowledge and drop** (`HardTimes.RelaysThatAcknowledgeAndDropDoNotPutOffARefusal`, expected to fail) are refused after 4.8 s. A bad relay can act just as
an honest one does whose link is repairing a backlog, which [has taken 3.5 s](../proving-a-cut.md). Until that time is up, the sender sees
the same in both cases. A refusal in 3 s would therefore also refuse a session whose one attacker has just moved on. Asking the link's end
whether it has a backlog does not help, since that end is the dropper. Allowing 1 s for the backlog in place of 3 passes this test, and gave no wrong refusal in 300 seeds of
a moving attack. It was not kept: the wrong refusals that the 3 s cured came in 17 of 100,800 seeds, and nothing bounds a backlog.
Asking the link's far end by another route was weighed too. It would catch a plain dropper, but a bad relay can make holes in its own stream, and the far end then sees a backlog as well.

Since [the third answer](../not-known-yet.md), droppers get `503` within 3 s and `422` after 10. Only the status of an idle session is still late.

# Batches with receipts were lost if the peer was wiped just after a takeover

**Found by** an independent tester (a model), on takeovers, in [two runs whose records are gone](takeover-passes-over-a-later-stamp.md). This was reproduced from their description, so nothing proves that they met this cause.

**Seen.** One site delivered six batches alone, and was lost. The other took over, and learned their names from the peer. The peer was wiped before their bytes had been fetched. The lost site returned with all six as leftovers.

| If `leftovers list` ran | Then |
|---|---|
| While the peer was still down | It deleted them, as batches that the group has. No copy was left |
| Once the peer was back, and the session forked | It kept them, but `leftovers send` refused them, and `fork list` said that they could not be sent again |

**Cause.** The command took a name in the outbox for the batch. An outbox may have a name with no bytes.

**Fix.** It deletes an outbox's leftovers only if, after the look-up, the session is caught up, is not forked and has nothing to fetch. It offers a forked session the batches that it lacks.

**Wrong guess.** That the sessions lose something while they catch up. 3,000 seeds on virtual time did not.

**Tests.** `test_an_outgoing_leftover_is_deleted_only_once_the_outbox_has_more_than_its_name` and `test_one_that_a_fork_waits_for_can_be_sent`. Both rows were also run with five real members. The peer got none of the six with 0.4.0, and all in order with this release.

**Cost.** While a session catches up, its leftovers are listed though the group has most of them. Sending one is then a harmless repeat.

# `may-stop` still says yes beside a dead relay, on some maps

**Found by** an independent tester (a model), on the operator's tools. Both cases have z = 1 and a session that is `degraded` because a relay is dead. `may-stop` says yes to another relay, and once that one has stopped, batches get `422`. Each showed in three runs of three, and not without the death or without the stop.

| Map | Dead | Yes to | Cause |
|---|---|---|---|
| a-r2-b, a-r4-b, a-r3-r1, r1-r2, r1-r4 | r2 | r3 | [The proof](may-stop-allows-an-uplink-to-a-dead-relay.md) takes every link that the sender can reach for one that it tests. The link from r1 to r2 can be reached through r4, but the gateway never tests that route, so it needs two culprits. Without r1-r4 the answer is no |
| Six relays of three carriers, with z counted in carriers | r6 | r1 | Not traced |

**Still open.** No fix has been tried.

**Tests.** `test_no_refusal_follows_a_yes_that_counts_on_a_route_that_is_never_tested` and `test_no_refusal_follows_a_yes_beside_a_dead_relay_if_z_counts_carriers`, both marked as expected to fail.

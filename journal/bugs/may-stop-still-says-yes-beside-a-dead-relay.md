# `may-stop` still said yes beside a dead relay, on some maps

**Found by** an independent tester (a model), on the operator's tools. Both cases have z = 1 and a session that is `degraded` because a relay is dead. `may-stop` says yes to another relay, and once that one has stopped, batches get `422`. Each showed in three runs of three, and not without the death or without the stop.

| Map | Dead | Yes to | Cause |
|---|---|---|---|
| a-r2-b, a-r4-b, a-r3-r1, r1-r2, r1-r4 | r2 | r3 | [The proof](may-stop-allows-an-uplink-to-a-dead-relay.md) takes every link that the sender can reach for one that it tests. The link from r1 to r2 can be reached through r4, but the gateway never tests that route, so it needs two culprits. Without r1-r4 the answer is no |
| Six relays of three carriers, with z counted in carriers | r6 | r1 | Not traced |

**Cause.** A degraded session has spent its z, so a stop is one failure more than its gateway answers for. The gateway then refuses or not by which links it happens to have seen fail, and by how its greedy search shares them among culprits. The proof guessed at the first, and ignored the second.
In the second map the stopped r1 has a link to the dead r6, so r1 can explain some of r6's links and not the rest. That was read from the map, and not traced in a run.

**Fix.** The guess is gone. On a map so thin that a session can be degraded, the stop must cost no route whichever of a failure's links are seen, and no relay or carrier may have both such a link and one of the stopped relay's. Then no search can count the stop among the culprits. On any other map a session has z+1 routes or takes no batches, and the count of routes decides.

**Cost.** While a session is degraded, the relays within two links of the failure must wait, though some could stop. With carriers as the unit that is most relays.

**Considered.** A no for every relay while any session is degraded. It is simpler, but one dead uplink would hold up the upgrade of a whole mesh.

**Tests.** `test_no_refusal_follows_a_yes_that_counts_on_a_route_that_is_never_tested`, `test_no_refusal_follows_a_yes_beside_a_dead_relay_if_z_counts_carriers` and `StopPlanner.AllowsNoStopForWhichAGatewayWouldRefuseWhateverItHasSeen`, whose judge is the gateway's own search.
The oracle of the two older random tests had copied the proof's guess. It now only counts routes, and so allows a further no for a degraded session, and for no other.

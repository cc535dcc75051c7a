# `may-stop` allowed a relay that led to a dead one

**Found by** an independent tester (a model), on `may-stop`, in one of 24 random meshes. With z = 1, a bank reaches its peer by r2 or r6, and has a third uplink r1 that leads on to r6. r6 dies, `may-stop r1` says yes, and every batch then gets `422`.

**Cause.** The proof showed that the stop costs no route, with r6 closed as a whole. The gateway knows only links. Once r1 is down it cannot see the link from r1 to r6 fail, so it needs two culprits.

**Wrong guess.** That r1 must lead only to the dead relay. Any relay through which the sender tests a dead one will do, if the session needs the dead one. A unit test expected a yes for such a relay, and on real processes that stop brought `422` too. It now has a map on which that yes is true.

**Fix.** In the proof, a failure closes only the links that the sender can still test after the stop. The stop must cost no route with the others open. A proof also rests on the relays through which those links are reached, so it is made again before one of them stops.
Taking any subset of a dead relay's links for failed would be simpler, but has too many cases to prove.

**Cost.** While a session is degraded because a relay is dead, most relays that lead to that one must wait.

**Replaced.** The fix was partial: [other maps still got a false yes](may-stop-still-says-yes-beside-a-dead-relay.md).

**What failed.** The first version applied this to sessions that had lost more than z routes too, and took every link between two dead relays for hidden. With two carriers of `close` dark it had chosen no wave after 100 s. Such sessions are refused in any case, and only what lies behind the stop is hidden by it.

**Tests.** `test_no_refusal_follows_a_yes_to_an_uplink_that_leads_only_to_a_dead_relay`, `test_no_refusal_follows_a_yes_to_one_of_several_relays_that_lead_to_a_dead_one` and `StopPlanner.KeepsEachRelayThroughWhichTheSenderTestsADeadOne`.

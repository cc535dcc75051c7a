# One dead carrier and a restart stopped a session

- **Found by.** An independent tester (a model), on sessions and relays. Random maps on virtual time showed it again in 0.3.0.
- **How it showed.** The session stayed `peer_down` though one route was whole.
- **Cause.** Later tries of a handshake took a largest set of routes that are disjoint by relay, and one carrier could lie on all
  of them. The work on 0.3.0 steered that set well enough for the first case, but on some maps there is only one such set.
- **Fix.** Each later try also takes the cheapest single route, past known failures or at random.
- **Test.** `RareMap.TheOneWholeRouteIsFoundThoughItIsInNoLargestSetOfDisjointOnes` in `tests/protocol/random_map_test.cc`, and
  `AReceiverThatRestartsIsFoundWhileACarrierIsDead` in `tests/protocol/feasibility_test.cc`.
- **Cost.** One more search, and at most one more message, for each repeated try.

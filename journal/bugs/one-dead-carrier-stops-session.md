# One dead carrier and a restart of the receiver stopped a session

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** The session stayed `peer_down` though one route was whole.
- **Cause.** Later tries of a handshake took routes that were disjoint by relay, and one carrier lay on all of them.
- **Fix.** Already fixed by the work on 0.3.0: failing links and relays are now dear enough that the likeliest routes avoid them.
- **Test.** `AReceiverThatRestartsIsFoundWhileACarrierIsDead` in `tests/protocol/feasibility_test.cc`.

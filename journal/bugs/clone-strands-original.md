# A short-lived clone left the original refused, and never `displaced`

**Found by** an independent tester (a model), on sessions and relays. A copy ran for seconds where it reached one relay. The peer refused the original for good, and both banks said `peer_down`.

**Cause.** The peer retired the original on one handshake, but the original needed more than z witnesses to stop.

**Fix.** One proof stops it, and a peer retires nobody without that proof. See [old-gateway-ousts-replacement.md](old-gateway-ousts-replacement.md).

**Test.** `Succession.AShortLivedCloneThatReachedOneRelayStillStopsTheOriginal`.

**Cost.** Any later process with the key that reaches one relay stops the original, which must then be restarted.

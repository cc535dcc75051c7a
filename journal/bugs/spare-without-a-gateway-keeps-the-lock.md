# A spare with no way to the gateway kept the lock

**Found by** an independent tester (a model), on the JMS bridge. It was in no release.

**Showed.** Such a spare took over at the working `in` bridge's restart. Nothing was delivered for 301 s, against 3 s in 0.7.0.

**Cause.** The broker's lock is taken before the lease, and was kept through the client's whole patience of five minutes.

**Fix.** An `in` bridge asks for the lock only once the gateway has answered it, and gives it up when its calls have failed for 10 s.

**Cost.** A spare that loses the gateway while it stands by still holds up one takeover, for about 12 s if its connections are refused. A gateway that accepts them and is silent adds a request's timeout.

**Not built.** The lease cannot come first, since its name is saved with the position. An `out` bridge keeps its queue for five minutes, as in 0.7.0: giving up sooner would mark its backlog as tried at each short outage.

**Test.** `test_a_spare_with_no_way_to_the_gateway_gives_the_position_back`.

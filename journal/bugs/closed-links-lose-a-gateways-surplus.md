# A gateway that stands still for 30 s loses the surplus that its links held (open)

- **Found by:** A review of our own limits.
- **How it showed:** On virtual time, a sender is paused while one narrow uplink still holds stripes. After 45 s, four generations never get theirs. After 20 s, all do.
- **Cause:** Its relays close a link that has not answered for 30 s, and what that held is not sent on the next one.
- **Test:** `StarvedGateway.SendsTheWholeSurplusThoughItStandsStillUntilItsLinksClose`, which is expected to fail.
- **Why it is not fixed:** No relay can tell that gateway from a dead one, and a longer limit only moves the line. The gateway could send those frames again, but each is of a generation that has been decoded without it, or that is resent with its whole surplus. That would raise the bill and protect no byte, so it was not built.

## The earlier test was wrong

`ThreeRoutes.CarryTheWholeSurplusOfAStarvedGateway` gave a sender 0.01% of a core, and counted ten generations that arrived by under three routes. No link closed in that run, and all ten were probes, which take one route by design.

`StarvedGateway.SendsTheWholeSurplus` has the same mesh, load and times, and passes. It leaves out probes, demands that every other generation would survive the loss of its fullest route, and checks that those hold all the bytes.
With 15 minutes of such starving, none was thin at six shares from 0.1% down to 0.002% of a core, though links closed at the last two. At 0.001% one was.

# A busy link closed with no fault present

- **Found by.** The project's own lab runs: once in the hostile close at 6 Gbit/s, with 50 thin generations, and no reason logged.
- **How it showed.** On a machine at a load of 200, that close replaced six links between healthy nodes, each with `a new link replaces it`. One was
  `bank-01` to `alder-london-2`, as in the first sighting, and a generation on it was thin. That the first sighting had this cause is an inference.
- **Cause.** A silent link dials, in case its ports are blocked, and a new link replaced it if both ends found it silent. Two nodes that are starved in turn
  both do, and a handshake on a fresh socket overtakes the link's own backlog. The link and its queue were then thrown away.
- **Fix.** A challenge names the link that the acceptor has. If that is the dialler's own, there is no hello: after 300 ms more of silence the link moves to the
  new ports, as it does behind a NAT. A neighbour of 0.3.0 names no link, and is treated as before.
- **Test.** `Links.EndsThatBothFindALinkSilentKeepItAndItsFrames`. `Paths.ANodeThatOnlyDialsOutAndSendsNothingFindsANewFlowWhenItsOwnIsDropped` used to wait for the
  link's loss, and now forbids it.
- **Cost.** Ten bytes in a challenge.
- **Wrong guesses.** That it had run out of repairs: no link closed for that in two logged runs. A longer last chance would only have moved the threshold.
  Sending a closed link's frames again would let a neighbour double its bill by redialling.

# A link stayed closed on the word of a process that was gone

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** A receiver restarted while one of its relays was out. For 50 s after that relay's return, the sender stayed on a dear route, at 2.0 times the optimum.
- **Cause.** A reported link is not tested, since its end will say when it is back. The new process had no watchers, and had restarted too quickly for a neighbour to report it.
- **Fix.** A handshake renews the watch on the peer. And a node is asked again if it has not taken back its report 2 s after that neighbour's return.
- **Test.** `Feasibility.AReportDoesNotOutliveThePeerThatMadeIt` and `LinkState.ARelayThatRestartsUnseenWithTheNeighbourThatItReportedIsWatchedAgain`.
- **Cost.** One more watch for each handshake.

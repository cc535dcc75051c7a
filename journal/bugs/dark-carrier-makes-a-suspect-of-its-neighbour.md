# A dark carrier made a suspect of its sound neighbour

- **Found by:** an independent tester (a model), on the operator's upkeep.
- **How it showed:** six relays of one carrier died. A relay of another, which had a link to each, was named for as long as that lasted, and `incidents export` gave signed evidence against its carrier.
- **Cause:** a link that fails a test counts against both ends, and an accuser was doubted only if it had trouble with many others. Each dead relay had two or three links, so all six were believed.
- **Fix:** at a gateway, a relay that more than z neighbours do not hear accuses no one that answers. z bad relays cannot make that so of an honest one.
  A gateway cannot see that of a relay with few links, and earlier releases still accuse. So the coordinator takes outages of links to nodes that are down out of each accusation, and drops it if no case is left.
- **Tests:** `OverviewTest.ARelayIsNoSuspectForItsLinksToNodesThatAreDown`, and `cases_may_stop_yes`.
- **Cost:** none known.

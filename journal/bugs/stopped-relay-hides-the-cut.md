# A relay that stopped beside dead neighbours hid a broken cut

- **Found by.** An independent tester (a model), on sessions and random maps.
- **How it showed.** With one route left at z = 1, the session stayed `degraded`, and accepted and sent every batch.
- **Cause.** A round skips an untested link out of a closed relay if a link into that relay is under test. Two closed relays each had such a link from the other, so both
  were skipped. The way through them stayed open for all that tests knew.
- **Fix.** A link that may itself be skipped does not count as a way in.
- **Test.** `Feasibility.ARelayThatStopsBesideDeadOnesHidesNoBrokenCut`, and the tester's case.
- **Cost.** A few more tests behind a chain of dead relays.

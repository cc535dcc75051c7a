# Just after a start, batches were accepted for an old broken cut

- **Found by.** An independent tester (a model), on the latest fixes to refusals.
- **How it showed.** One relay was paused, another's last link was cut, and the sender was restarted. For 0.2 s batches got `202`.
- **Cause.** There were two. A sender that restarts with batches awaits the peer's status. That counted as traffic, so no check began, though polls show only one route.
  And at z = 2 a check passed as degraded, because it let a last link that was only suspect explain a route, though the standing did not count that link.
- **Fix.** Only bytes in the stream spare a session the check. Only a link that was closed when the round began explains a route.
- **Test.** `HardTimes.NoBatchIsAcceptedAcrossAnOldCutWhileTheSenderOnlyAwaitsAStatus` and `HardTimes.NoBatchIsAcceptedAcrossAnOldCutAfterAStartIfOneFailureIsALastLink`.
- **Cost.** A session that only awaits a status checks before its next batch, as an idle one does: z+1 traces and a round trip.
- **Wrong guesses.** That the suspect link was the whole cause, that the check gave up too soon for it, and that batches came before the handshake. Those get `503`. A print showed that no check began.

# One slow answer stopped the hot folders' collection for ten times as long

- **Found by:** An independent tester (a model), by reading.
- **How it showed:** A proxy held one answer for 3 s, and the next file in `done` waited 28 s.
- **Cause:** The folders rest for ten times a look's length, which counted its wait for the gateway.
- **Fix:** Only the listing of the folders counts.
- **Test:** `CollectorFaults.TheRestBetweenLooksOwesNothingToTheGateway` checks the new measure. The old code has no such field, so only the run with the proxy failed on it.
- **Cost:** None.

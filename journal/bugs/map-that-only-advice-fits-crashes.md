# A new map that only the old advice fitted could crash a gateway

- **Found by:** an independent tester (a model), on the transport, by reading.
- **Showed:** on virtual time, as a segmentation fault in a session's report, just after the map.
- **Cause:** the gateway's own search found no stripes, so its list of usable plans was empty. The advice made the session feasible, and the list was filled only at the next review.
- **Fix:** the advice fills it at once.
- **Test:** `AdviceAlone.GivesAPlanFromTheMomentOfANewMap`, where the cheapest route is longer than a plan may be. None of 4,000 small random maps was of this kind.
- **Cost:** none.

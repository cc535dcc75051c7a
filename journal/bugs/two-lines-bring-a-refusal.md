# A gateway with two lines took 18 s to dial over the second, and answered `422`

- **Found by:** an independent tester (a model), on the transport.
- **Showed:** two relays were routed by a second line, whose carrier dropped foreign source addresses. After each start, and each outage of theirs, batches got `503` and then `422` for 15 to 18 s.
- **Cause:** the first eight attempts, of 2 s each, left from the map's address. The dialler never remembered which source had worked.
- **Fix:** it tries the other source after one unanswered attempt, and keeps to the one that was answered.
- **Test:** `Paths.ADialThatTheMapsAddressLeavesUnansweredComesFromAnotherAtOnce`.
- **Cost:** such a gateway still needs 2 s after a start. A link to a neighbour that was silent at the first dial may come from the kernel's choice of address.
  If that neighbour takes only the map's, its first link can take 1 s longer.
- **A regression:** at first the other source had whole attempts, at times two in a row. Another tester (a model), on links, saw a gateway that had started in an outage refuse for 3.5 s after the repair.
  An attempt from the other source now lasts 1 s and a round trip: `Paths.DialsLeaveFromAnotherAddressThanTheMapsForOnlyASecond`.

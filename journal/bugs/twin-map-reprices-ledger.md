# A second map of one version repriced past traffic

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** A coordinator was restored without its latest map, and the operator signed another of that version. `bill` then priced earlier traffic at five times its price, as verified.
- **Cause:** A page named its map only by version.
- **Fix:** A page has the map's root too. If that differs, the page counts as one whose map was not kept: it has the bank's own prices, and is unverified.
- **Test:** `BillTest.AnotherMapOfThePagesVersionDoesNotPriceIt`.
- **Cost:** 34 bytes a page. Pages of 0.3.0 have no root, and are priced as before.
- **Rejected:** Refusing to publish a version that a node reports with another root. One lying node could then block every new map.

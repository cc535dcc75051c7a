# A map that replaced a relay billed that relay's last second at $0

- **Found by:** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed:** An honest invoice was `price_too_high`.
- **Cause:** The endpoint takes a new map before the ledger does. One byte on a new link then had the whole last second priced by
  the new map, which lacks the old links.
- **Fix:** Only the links that the old map lacks go on the new page.
- **Test:** `CoordinatorTest.AMapThatReplacesALinkPricesTheOldLinksLastBytesAsTheyWereSent`.
- **Cost:** None.
- **What failed, and what is left:** The first case passes by chance on the unfixed code, since the new link must be used within
  one call. The test forces that.

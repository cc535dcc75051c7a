# A departed or revoked bank's ledger was lost with the coordinator's disk

- **Found by:** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed:** `bill` left out the 150 MB of that bank, and exited with 0.
- **Cause:** The coordinator took pages only under current keys. With the older maps lost too, nothing said that the bank had ever
  had a session.
- **Fix:** A bank that has left posts under the keys that it left with. A revoked key may be a thief's, so it still posts nothing:
  `bill` now names the days up to the revocation as missing and exits with 1, and the pages come again once the bank has a new
  key.
- **Test:** `BillTest.LacksARevokedBanksDaysThoughTheMapsThatHadItsKeyAreLost`.
- **Cost:** None.

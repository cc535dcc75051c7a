# An invoice at three times the price was `ok`, if the price had since risen

- **Found by:** An independent tester (a model), on upgrades and bills.
- **How it showed:** With pages of 0.2.0, or whose map was lost, a row said `ok` beside $3.00 invoiced and $1.00 in the ledger.
- **Cause:** With no verified bytes the line was judged at today's price, and the pages' own price was looked at only to excuse a
  line.
- **Fix:** A line that passes at only one of the two prices is `price_unverified`.
- **Test:** `InvoiceTest.TodaysPriceClearsNoTrafficThatWentUnderAnUnknownMap`. `ABanksOwnPricesNeitherCondemnNorClearOne` had
  asserted `ok` for such a line, and now asserts `price_unverified`.
- **Cost:** None.

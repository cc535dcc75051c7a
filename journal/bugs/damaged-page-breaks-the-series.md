# A damaged ledger page brought false gaps at every later stop

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Every byte was billed, yet `bill` named the days on which the gateway was stopped.
- **Cause:** A start goes on from the page with the highest number. That stayed the damaged one, so each start began a new series.
- **Fix:** It takes the series from the page before, and the number and day from the damaged file's name. If that page is unreadable too, it begins a new series as before.
- **Test:** `CoordinatorTest.ASeriesGoesOnPastADamagedPage`.
- **What a second tester found:** A damaged first page tied with the next series' first. The one written later now wins: `CoordinatorTest.ADamagedFirstPageBeginsOnlyOneNewSeries`.
- **Cost:** None.
- **Still open:** A third tester damaged the two newest pages. No fix was tried, and `CoordinatorTest.SoDoTwoDamagedPagesInARow` is expected to fail. It shows in about half of its runs.

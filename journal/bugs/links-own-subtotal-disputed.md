# A link's own subtotal was billed again

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** `r1 Total` under `to`, as a pivot table writes it, was an `unknown_link`. `Subtotal` in the description counted the link twice. With dollars only in the totals, a subtotal above a credit was a `false_total`.
- **Cause:** A row that named a link was never a total. And a subtotal's excess was taken over all rows, the credits below it included.
- **Fix:** A row that is called a total, and is the sum of its link's rows just above, is dropped. A subtotal is held to the rows above it.
- **Test:** `InvoiceTest.ALinksOwnSubtotalIsNoMoreTraffic` and `ACreditBelowASubtotalIsNoPartOfIt`.
- **Cost:** None.
- **Wrong guess:** That any cell which ends in `Total` is no node. A firm's name may.
- **The first form dropped charges** such as `Port fee total`, and another day's row, as another independent tester (a model) found. `ATotalOfAnotherChargeOrDayCountsAsACharge` shows those.
  The second then refused a subtotal over several days, which a third found: `ALinksSubtotalOverSeveralDaysIsNoMoreTraffic`.

# An invoice passed though its total left out its own credit

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Rows that came to $15 after a credit, and `Total to pay` of $20, gave no finding. Nor did two subtotals of $19, each for $10 of traffic that had no dollars of its own.
- **Cause:** Any total could match the links alone, or the last section. And each subtotal was held against the whole ledger.
- **Fix:** Unless some total is that of all rows, none below the last row may be more. A plain one is a `false_total`, and one with more words is refused, since it may be a summary. Subtotals whose quantity is their section's are added up.
- **Test:** `InvoiceTest.WhatIsDueLeavesOutNoCredit` and `DollarsInSubtotalsAloneAreAddedUp`.
- **Cost:** An honest invoice that ends with `Total traffic` after a credit, and never says what is due, is refused until that row is added.
- **The first form disputed honest invoices,** as another independent tester (a model) found. It took a grand total below a surcharge for a further section, and overlooked an amount due at the top.
  `AGrandTotalIsNoFurtherSection` and `WhereverThatStands` show those.

# An invoice's currency was guessed from its words

- **Found by:** An independent tester (a model), on invoices.
- **How it showed:** Amounts in "kr" or "Rs." were read as dollars and disputed. An invoice in dollars that named "Sterling VA" was refused.
- **Cause:** An invoice was in dollars unless some word anywhere was on a list of currencies.
- **Fix:** It is in dollars only if a column, the money's header or a title says so, or the operator gives `--currency USD`. Charges' descriptions are not searched. The list remains for titles and totals, where it can only make `bill` ask.
- **Test:** `test_an_invoice_in_a_currency_with_a_local_name_is_refused`, `test_an_invoice_in_dollars_may_name_any_place` and `InvoiceTest.AsksForACurrencyThatItIsNotTold`.
- **Cost:** `--column dollars=Amount` needs `--currency USD` if the invoice names no currency.
- **The options that lost:** A longer list is never whole. With no list, "All amounts in EUR" would pass above a column that someone had renamed `dollars`.
- **What the first fix missed,** by a second tester (a model): "Prices in USD" above "Amount (kr)" was still read as dollars, and "Prices in effect from 1 January" was refused. A header with its own brackets now speaks for itself, and prose is no currency.

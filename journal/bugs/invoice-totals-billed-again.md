# Honest totals were billed again, and bare figures were left out

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** "Total with VAT" made an honest $12.28 read as $24.56. One overcharge in three totals counted three times, and dollars
  in the total alone were all over-billed. A column `NRC` with 900.00, and a flat fee under the rate, were in no sum.
- **Cause:** A label with a word such as "fee" was a charge, whatever it added up to. Each total was judged alone, and against rows that
  might have no dollars. A bare figure counted as money only if the header had no `dollars`, and a price only beside a quantity.
- **Fix:** "Total fees" is a total if it is the sum of the fees. Only the highest false total counts, less what the ledger's prices make of
  lines with no dollars. A label that could be either a charge or a total, and matches no sum, is refused by name. So is any unread figure.
- **Test:** `InvoiceTest.NoTotalIsBilledAgain`, `DollarsInTheTotalAloneAreHeldToTheLedgersPrices` and `NoBareFigureIsLeftOut`.
- **Cost:** A column of circuit numbers now needs `--ignore-column`.
- **A bug in the first fix:** Such a total could gain the rounding of every line, as another tester found. It now gains that of one. And a plain `Total` that left out a credit passed as the sum of the links.
- **Wrong guess:** That arithmetic alone could tell. A surcharge of 100% equals the sum above it, so the words still count.

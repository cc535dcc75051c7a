# Ordinary titles and totals were refused, and a misspelt carrier was accused of everything

- **Found by:** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed:** `From,2027-01-01,To,2027-01-31` was taken for the header. `Total` under a column of line numbers was refused.
  `--carrier Oak`, for `oak`, marked every line `too_many_bytes`.
- **Cause:** The first row with the required names won. A total was known only by its label. A carrier that does not exist gave an
  empty ledger.
- **Fix:** The header is the row with the most known names. A last row with no label that sums the others is a total, and a column
  named `line` is not taken for money. A carrier that neither the map nor a page names is refused, with the list.
- **Test:** `InvoiceTest.TitlesAndTotalsChangeNothing`, and `test_fails_and_names_a_bank_whose_pages_are_missing` in
  `tests/operations/ledger_test.py`.
- **Cost:** None.

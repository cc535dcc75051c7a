# An invoice lost charges, and its totals were counted as fees

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** $6 was read as $17, $9 as $5, and $515 as $5, all with exit 0.
- **Cause:** Labels under a `line` column were ignored, "due" or "sum" anywhere made a total, and a row above the header with a cell
  too many was always a title.
- **Fix:** Such labels are read. "Due" and "sum" make a total only at the start, or after words such as "amount". A wide row is judged
  like any other. A "total" that matches no sum, such as "Total port rent", was skipped if it was below the whole: it is now refused
  by name. The title `From,1 May,To,31 May,Currency,USD` tied with the header and won: of two such rows, the one with fewer cells now wins.
- **Test:** `InvoiceTest.ReadsLabelsUnderTheLineNumbers`, `TellsAChargeThatIsDueFromTheAmountDue`,
  `NoChargeWithACellTooManyIsTakenForATitle`, `DropsNoChargeThatIsCalledATotal` and `TitlesAndTotalsChangeNothing`.
- **Cost, and what is left:** An unusual wording of a total shows as a fee. A summary with a total for each link must be removed
  first. Counting an unmatched total as a fee was rejected, since it would overstate an honest invoice with such a summary.

# An invoice lost charges, and its totals were counted as fees

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** $6 was read as $17, $9 as $5, and $515 as $5, all with exit 0.
- **Cause:** Labels under a `line` column were ignored, "due" or "sum" anywhere made a total, and a row above the header with a cell
  too many was always a title.
- **Fix:** Such labels are read. "Due" and "sum" make a total only at the start, or after words such as "amount". A wide row is judged
  like any other.
- **Test:** `InvoiceTest.ReadsLabelsUnderTheLineNumbers`, `TellsAChargeThatIsDueFromTheAmountDue` and
  `NoChargeWithACellTooManyIsTakenForATitle`.
- **Cost, and what is left:** An unusual wording of a total shows as a fee. Still open, with no fix tried: a charge called "Total port rent"
  that is below the whole is dropped (`InvoiceTest.DropsNoChargeThatIsCalledATotal`, expected to fail).

# Rows that a sort had put above the header vanished

- **Found by:** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed:** `plan` left out an infeasible session, and `bill --invoice` passed a hundredfold overcharge. Both exited with
  0.
- **Cause:** Any 20 rows above the header were skipped as titles.
- **Fix:** A row up there is refused, with its line, if it has a figure in a column of figures, or all that the rows below have.
  Reading it instead would be a guess, since a title can look the same.
- **Test:** `Table.NamesTheFileLineAndCauseOfAFault`, `Table.TellsARowOfWordsFromATitle` and
  `InvoiceTest.NoChargeIsTakenForATitle`.
- **Cost:** A title such as `Amount due,,,1234` above a column of dollars is now refused, with what to do.
- **What failed, and what is left:** Comparing whole shapes of rows was the first idea. It misses a fee, whose shape no other row
  has.

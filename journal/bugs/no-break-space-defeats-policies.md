# A no-break space in `nodes.csv` defeated `avoid` and `unit=carrier`

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** Half of a batch crossed a relay whose tags had the avoided one, and one carrier counted as two.
- **Cause:** Such spaces were trimmed from a cell's ends, but not read as spaces inside it.
- **Fix:** Every cell is read as it looks, with one function that figures use too.
- **Test:** `Table.ReadsPastedSpacesAsTheyLook`.

# A no-break space in `nodes.csv` defeated `avoid` and `unit=carrier`

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** Half of a batch crossed a relay whose tags had the avoided one, and one carrier counted as two.
- **Cause:** Such spaces were trimmed from a cell's ends, but not read as spaces inside it.
- **Fix:** Every cell is read as it looks, with one function that figures use too.
- **Test:** `Table.ReadsPastedSpacesAsTheyLook`.
- **A second tester (a model)** did the same with two spaces, soft hyphens and marks of direction, which now go too. The fix also split the bill of a carrier whose name it changed, so `bill` reads the names in old maps alike.
  One of its 19 inputs is still signed: two tags with only a space of no width between them look like one, and are read so.
- **Another tester (a model)** found that `--carrier` and `--commits` then looked for the old spelling: `BillTest.ACarrierThatWasSignedAsPastedIsFoundByEitherSpelling`.
- **A fourth** did so with `incidents export --carrier`, and with a space at a name's end.

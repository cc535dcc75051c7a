# Subtotals in more forms were disputed, or hid an overcharge

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A credit between two sections made an honest invoice `false_total`, which [an earlier fix](links-own-subtotal-disputed.md) of this release had caused. A link's own subtotal counted as traffic
  under labels such as `Sum`, or when it summed rows before they were rounded. Doubled subtotals passed if they gave no quantity or stood below a fee, as did a dated "Amount due" that left out a credit.
- **Cause:** Every fee or credit was taken for a part of the next subtotal. A link's subtotal had to end in "total", and match to a cent. A date made any total a day's.
- **Fix:** Of the two readings of a subtotal, the one that charges less counts. A link's may have any label of a total, and a half cent for each row.
- **Test:** `InvoiceTest.ALinksSubtotalUnderAnotherLabelIsNoMoreTraffic`, and the four after it.
- **Cost:** A subtotal that leaves out a smaller fee above it can be too high by that fee, unless a total shows it.

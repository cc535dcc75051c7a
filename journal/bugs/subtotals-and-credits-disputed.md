# Honest subtotals and credits were disputed

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A subtotal `r1 Sum` was a `fee`. `credit-nord Total` was a charge, so the next subtotal was refused. A credit that gave its quantity made its link `too_many_bytes`.
- **Cause:** A node's name was read as words of the label. A link's row was traffic unless its quantity was missing or zero.
- **Fix:** A name of the invoice's own nodes or days, at either end of a label, is left out when the label is read. A row with negative dollars and no negative quantity is a credit.
- **Test:** `InvoiceTest.ASubtotalMayBearTheNameOfItsRows` and `InvoiceTest.TheQuantityOfACreditIsNoMoreTraffic`.
- **Cost:** None.
- **Rejected:** Taking any row that equals the section above it for a subtotal. That would drop a surcharge of 100%.

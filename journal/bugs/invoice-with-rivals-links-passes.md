# An invoice with other carriers' links passed

- **Found by:** An independent tester (a model), on the manual's commands.
- **How it showed:** Oak billed 3.2 times its due, and every row was `ok`.
- **Cause:** Nothing looked at whose links an invoice had, and the manual never named `--carrier`. Even with it, a gap or the allowance excused a rival's link.
- **Fix:** With `--carrier`, a rival's link is `other_carrier`, whatever the gaps. Without it, an invoice of several carriers is reported as not known to be owed, with each one's share, and each row names its carrier.
- **Test:** `test_an_invoice_with_the_links_of_several_carriers_does_not_pass_in_silence` and `InvoiceTest.NoGapOrAllowanceExcusesAnotherCarriersLink`.
- **Cost:** None.
- **The option that lost:** Refusing such an invoice. A file of all the mesh's meters looks the same, and checking one is a fair use, so its findings and exit status stay.

# A credit with a quantity of zero hid an overcharge

- **Found by:** An independent tester (a model), on the commands that people run. It was a lead.
- **How it showed:** A row for a link with `gb` 0 and negative dollars was summed into that link, so it excused a price that was too high.
- **Cause:** Any row with a link and a quantity counted as traffic.
- **Fix:** Such a row is a credit. One with positive dollars stays traffic, since its quantity may have been rounded to zero, and is disputed if it is too dear.
- **Test:** `InvoiceTest.ACreditOnALinkWithAQuantityOfZeroExcusesNoOtherRow`.
- **Cost:** None.

# The last invoice for a removed relay was `unknown_link`

- **Found by:** An independent tester (a model), on the manual's commands.
- **How it showed:** Honest rows of keepalives were disputed once the relay had left the map.
- **Cause:** A link with no bytes in the ledger was looked for only in the latest map.
- **Fix:** It is looked for in the maps of the period, and has the highest of their prices.
- **Test:** `test_the_last_invoice_for_a_relay_that_has_been_removed_passes` and `InvoiceTest.AnIdleLinkHasThePriceOfItsPeriodThoughItIsGoneOrCheaperNow`.
- **Cost:** None.

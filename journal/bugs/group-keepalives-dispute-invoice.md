# Honest invoices for a group's quiet links were disputed

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** Each link of a bank of three members carried 14 to 15 MB a day that no ledger has, against an allowance of 4.
- **Cause:** Each member has its own connection, with more frequent keepalives.
- **Fix:** On a group's links, each member that has a page adds 1.5 times the allowance.
- **Test:** `InvoiceTest.EachMemberOfAGroupHasKeepalivesOfItsOwn`.
- **Cost:** That much over-billing goes unseen there.

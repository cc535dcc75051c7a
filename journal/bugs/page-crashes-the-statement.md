# One bank's page crashed the statement

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** `bill --statement` died of SIGSEGV for any period with a page that named a map from before its bank had joined.
- **Cause:** A page's links and peers were checked against its map, but not its own bank.
- **Fix:** Such a page is left out and named. So is one of a member that no group can have.
- **Test:** `test_a_page_that_names_a_map_without_its_bank_leaves_the_others_their_statement` and `BillTest.LeavesOutAPageWhoseMapLacksItsBank`.
- **Cost:** None.

# A member that was listed but did not run made `bill` fail for good

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** "member 3 has no page" for a day on which it was dead, or had never started.
- **Cause:** Each page named all listed members, and `bill` wants a page of each.
- **Fix:** A page names only the members that answered while it was open.
- **Test:** `BillTest.LacksNoPageOfAListedMemberThatNeverAnswered`.
- **Cost, and what is left:** `bill` does not miss the pages of a member that no other heard from all day.

# A page that was refused under a wrong clock was billed twice

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** A gateway came back four days behind while the coordinator's disk was full. Its last page was then billed on both days.
- **Cause:** The gateway dated a page again after any refusal, by its own clock alone, and `bill` looked for a page's id twice only within a day.
- **Fix:** The gateway does so only if the coordinator's clock finds the day impossible too. Both clocks may be wrong, and earlier releases have stored such copies, so `bill` also follows a copy's `counted_from` to the first day, and bills only what the first lacks.
- **Test:** `test_a_page_that_is_refused_while_its_gateways_clock_is_wrong_is_billed_once` and `BillTest.APageThatWasDatedAgainAddsOnlyWhatItsFirstCopyLacks`.
- **Cost:** One more request for each day that such a copy began on.
- **Later:** A page that was dated again twice [was still in two bills](page-dated-twice-is-in-two-bills.md).

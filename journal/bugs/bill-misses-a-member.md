# `bill` did not notice that a member's pages were all missing

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** Two members could not reach the coordinator. `bill` showed 9 KB of 120 MB, disputed an honest invoice, and
  exited with 0.
- **Cause:** Any one member's page accounted for the bank's day, and nothing said which members there were.
- **Fix:** A page lists the members, and `bill` wants a page from each, or a later one that shows it to have been stopped.
- **Test:** `BillTest.LacksAMemberThatOnlyTheOthersPagesShow`.
- **Cost:** A few bytes on each page. Pages of 0.2.0 are read as before.

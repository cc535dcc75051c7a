# One bank's pages kept `bill` from ending

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** 4,950 pages that each named 4,000 earlier runs took over 60 s and 2.3 GB.
- **Cause:** Every run that was heard was kept, and each was looked for in all the bank's pages. Skipped numbers, open pages, gaps and lines out of order took quadratic time too.
- **Fix:** Pages are indexed by time, day, run and number. A page keeps 256 earlier runs of a peer, as a gateway does. A witness's runs are kept once each, up to more than a day can have pages. The bound on a link is summed by day and not by gap.
- **Test:** `test_pages_within_one_nodes_limits_do_not_stall_the_bill` and `CoverageTest.AMonthOfPagesThatSkipNumbersAndNameRunsIsChecked`, whose 31,000 pages take 0.2 s.
- **Cost:** None.

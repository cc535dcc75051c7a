# `--most-unknown-dollars` failed a bill within its sum

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** Gaps of $2.40 failed a limit of $1,000,000.
- **Cause:** Any page that was known to be missing failed the bill, since one that was left out had no bound.
- **Fix:** The day of a page that is left out is a `lost_page` gap. So everything has a bound, and the sum alone decides.
- **Test:** `test_a_bill_passes_if_its_gaps_sum_to_less_than_the_limit` and `CoverageTest.APageThatIsLeftOutHasABoundThoughItsTimeIsCovered`.
- **Cost:** None.

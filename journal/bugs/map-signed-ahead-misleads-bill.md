# A map that was signed ahead hid missing pages, and narrowed the bound

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** With a last close of 30 MB missing, `bill` exited with 0. In another run it disputed a true invoice for a link that the next map gave up.
- **Cause:** It took a map to end its predecessor when it was signed.
- **Fix:** A map lasts [until a page shows a later one](../when-a-map-ends.md). The bound has every map that may have been in use, and every one that a page of the period names.
- **Test:** `test_a_map_that_is_signed_ahead_hides_no_missing_page`, `test_the_bound_on_a_gap_has_the_links_of_the_map_in_use` and `CoverageTest.AMapEndsNoSessionUntilAPageShowsItInUse`.
- **Cost:** A gateway saves its page once more for each new map. Sessions that end while every gateway is stopped need a declared stop.

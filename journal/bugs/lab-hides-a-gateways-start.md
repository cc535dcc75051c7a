# In a lab, `bill` called every stopped gateway's run missing

- **Found by:** An independent tester (a model), on the operator's tools, before any release.
- **How it showed:** Five minutes after a lab's gateways had stopped cleanly, `bill` exited with 1. So the test of [a short run](closed-last-page-hides-a-later-run.md) would have passed with no run missing.
- **Cause:** The lab's tap did not pass on when the links began, so handshakes and pages named different starts. Gateways outside a lab were right.
- **Fix:** It does.
- **Test:** `test_a_bill_lacks_a_short_run_that_never_reached_the_coordinator` now first checks that a clean stop is not named.
- **Cost:** None.

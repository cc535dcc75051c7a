# A restart within the second of a crash left no gap

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** A true invoice for the counts that the crash lost was `too_many_bytes`.
- **Cause:** Pages have whole seconds, so the next run's page covered the second of the crash.
- **Fix:** The second after a page that was not closed is never covered. It is listed as a `restart` of its own.
- **Test:** `test_a_crash_and_a_restart_within_one_second_leave_a_gap` and `CoverageTest.ACrashLeavesAGapThoughTheNextRunBeginsInItsSecond`.
- **Cost:** None.
- **A wrong guess:** That uncovering the second was enough. If the next run stopped at once, that second became part of the stop, and was declared away with it.

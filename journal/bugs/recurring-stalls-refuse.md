# Stalls of 2 s gave `422` if they recurred after just over 1 s

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** On links of 40 ms, one relay on each of two routes of three stalled for 2.2 s and ran for 1.1 s, again and again. From about the seventh stall, most gave `422` for 0.6 to 1 s. 0.3.2 does it as often.
- **Cause.** The wait for a stall to end counted from when the failed test was sent. After several stalls that was 0.7 s before the stall began, probably because the test waited behind the last one's backlog.
- **Fix.** It counts from at most 0.4 s before the silence that the link's sending end reports.
- **Test.** `StarvedRelay.GapsThatRecurAfterJustOverASecondRefuseNoBatch`. On virtual time, 54 runs of 20 stalls of 1.7 to 2.2 s, with 0.9 to 2 s in between, had 659 refusals before and 6 after.
- **Cost.** None was measured. Two paused relays were refused as soon as before, in 2.4 to 3.0 s, on four networks with links of 1 to 80 ms.
- **Tried.** Counting from the reported silence itself put off every refusal by 0.4 s, and one to 3.2 s, past the promise.
- **Still open.** Those 6, with stalls of 2.2 s and runs of 1.2 s. `StarvedRelay.RecurringGapsOfOverTwoSecondsRefuseNoBatch` is expected to fail.

**Closed** by [the third answer](../not-known-yet.md). Its test now passes.

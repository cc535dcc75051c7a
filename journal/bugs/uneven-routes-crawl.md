# After an outage, a session with uneven routes crawled for 10 s

- **Found by.** An independent tester (a model), on sessions and random maps.
- **How it showed.** Routes of 10 and 160 ms were both out, and the fast one returned. The session resent one generation at a time, ever more slowly, and
  batches came 9 to 12 s after the repair.
- **Cause.** An answer that comes too soon after a resend is taken to be for the first sending. Too soon was measured by the slowest route, so no resend
  on the fast one showed that the other generations were lost.
- **Fix.** It is measured by the fastest.
- **Test.** `Feasibility.ASessionCatchesUpSoonByItsFastRouteThoughItsSlowOneStaysOut`.
- **Cost.** A late first sending on a slow route passes for the resend a little more often, which can cause a needless resend.

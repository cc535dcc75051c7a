# On slow links a live bank showed as `peer_down`

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** At 128 kbit/s the state flapped. In the unreleased 0.3.0 the uplinks were also closed as silent, and batches
  were held for many seconds with no fault.
- **Cause.** A generation was at least 64 KiB, so one frame filled a link for seconds, and polls and traces waited behind it.
- **Fix.** Where 64 KiB would take over 200 ms, a generation is cut to that time, down to 4 KiB. It is still open under 64 kbit/s.
- **Test.** `SlowLinksAreNoFailure` in `tests/protocol/feasibility_test.cc`. `NorAreLinksOfThirtyTwoKilobits` is expected to fail.
- **Cost.** Plans that carry under 2.6 Mbit/s pay more for headers and acknowledgements. That was not measured.
- **What was tried.** The lab at 128 kbit/s no longer shows `peer_down`, but was `degraded` for 0.9 s at its start, for a cause
  that was not found.

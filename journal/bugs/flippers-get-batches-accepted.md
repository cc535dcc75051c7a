# Mixes of flippers and one-way cuts got batches accepted across a broken cut

- **Found by:** our own runs on virtual time, after a tester's report of [such mixes](peer-that-answers-traces-is-taken-for-gone.md).
- **Showed:** with every route broken, a batch was accepted 3.6 s after the break at z = 0. Longer runs showed more: at z = 1, 37 of 300 mixes gave `202` between the refusals or beside `peer_down`, up to their end at 40 s.

| Cause | Fix | Test in `MixedFaults` |
|---|---|---|
| A flipper lets a trace through now and then. That passed the check of the routes, or a test that ended the doubt | While symbols are being spoilt, new batches wait for a generation that has been missing for 2.4 s | `GetNoBatchAcceptedThoughAFlipperLetsSomeChecksPass` |
| It spoilt all polls for 1.2 s, and one relay's word then made the peer seem gone, in the midst of a refusal | If the peer was heard during the doubt, that word only makes new batches wait | `GetNoBatchAcceptedWhileThePeerIsHeardOnlyNowAndThen` |
| A peer that seemed down was heard over links that were cut towards it. Acknowledgements by z+1 routes stood in for a check | A check follows a silent peer's return | `GetNoBatchAcceptedWhenAPeerThatSeemedDownIsHeardOverOneWayLinks` |

- **Cost:** in the first two cases a batch may wait for up to 10 s, even past its `wait`. The first also meets a session that stalls in an overloaded mesh under attack. The third costs a round trip.
- **Wrong guess:** waiting for 0.7 s after each doubt that rested on spoilt symbols left 5 of 12 late seeds in 2,000. In most of those no doubt had begun yet.
- **No bug:** 3 of those 2,000 still accept a batch at 3.2 to 3.6 s. In the two that we traced, a flip had been harmless, and a generation had crossed under 3 s before.
- **Left:** 9 of 600 long mixes have a `202` next to a time in `peer_down`. In eight, one relay says that the peer has gone and the peer was not heard in a doubt, which is [the same history as a peer that hangs](peer-that-answers-traces-is-taken-for-gone.md#what-no-fix-can-reach). The ninth has one `202` as the peer returns, and was not traced.

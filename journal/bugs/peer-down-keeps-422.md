# `422` went on after the relays were mended, while the peer was down

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** Two relays spoilt symbols on the last hop, the receiver stopped, and the relays were mended. Every batch got
  `422` until the receiver came back.
- **Cause.** Only a probe that arrives can clear a link, and none arrives at a bank that is down.
- **Fix.** While the peer is down, links into it hold batches but refuse none. The session refuses again if they still fail tests
  0.9 s after it returns.
- **Test.** `ARefusalForLastLinksEndsWhenThePeerGoesDown` and `ARefusalReturnsWithThePeerIfTheRelaysAreStillBad` in
  `tests/protocol/feasibility_test.cc`.
- **Cost.** If the relays are still bad, batches are spooled while the peer is down, where they were refused.
- **What was tried.** The first fix forgot those links altogether. Batches then crossed the broken cut each time that the peer
  came back.

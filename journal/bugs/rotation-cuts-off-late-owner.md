# The manual's key rotation cut off an owner that got the second map late

- **Found by.** An independent tester (a model), on client histories under faults.
- **How it showed.** The relays had the map with NEW alone, and the owner still signed with OLD. It got `422` until it had that
  map.
- **Cause.** The owner uses the first listed key that it holds. The work on 0.3.0 made nodes fetch a newer map's keys from their
  neighbours, but only after 3 s, which is long enough for a refusal.
- **Fix.** A node with several keys listed asks as soon as a neighbour is ahead, and at most once a second.
- **Test.** `ANodeThatRotatesItsKeyAsksAtOnceButNoMoreOften` in `tests/node/key_spreader_test.cc`.
- **Cost.** Such a node may fetch one root that the coordinator was about to bring.

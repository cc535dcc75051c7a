# A session held its batches for good, and never refused

- **Found by.** The developer (a model), with random maps on virtual time.
- **How it showed.** Three relays were dead. The session was `degraded`, held by `cut`, for as long as they stayed so.
- **Cause.** Only the links that best explained the shortfall were tested in every round. Some of those were only reported, and no
  test could reach them. The links that tests had found failing were enough to hold batches, but were tested too seldom to be
  proved together.
- **Fix.** Until it refuses, a session that holds batches also wants the links on which that hold rests.
- **Test.** `RareMap.ARefusalIsProvedThoughADeadRelayLiesPartlyBehindAnother` in `tests/protocol/random_map_test.cc`.
- **Cost.** A few more tests in each round.

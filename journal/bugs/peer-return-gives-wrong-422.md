# A feasible session got `422` as its peer came back

- **Found by.** An independent tester (a model), checking clients' records against the promises.
- **How it showed.** With two of four relays paused and z = 1, a restart of the receiver gave `422` for about 0.1 s, though two whole routes remained.
- **Cause.** While the peer was down every route failed, so the plan might lean on the paused relays. Failures that let too few of the plan's
  symbols through counted as more than z. The paused relays were proved to fail, and by that rule they refused the session alone.
- **Fix.** That rule applies only to failures that themselves break the cut condition.
- **Test.** `Feasibility.APeerThatReturnsIsNotRefusedForRelaysThatItCanDoWithout`.
- **Cost.** None.
